# A restore did not report instructions whose prices may be lost

## Found

A model that tested the restore damaged the only copy of a price import. After `restore --accept-gaps`, a later instruction was paid
11 pence at the earlier price, not 100. Importing the prices again, as the guide advised, corrected nothing.

## Cause

The price exists nowhere, and `gb-balancing/2` ignores one that is journaled after the instruction. The report did not name the risk.

## Fix

The report lists the instructions after a gap, and the guide says which values an import corrects. The payment itself is not corrected.
Two remedies were rejected by argument. Discarding those instructions pays nothing for them, even if the gap held no price. Accepting
a later price changes a released algorithm.

No restore can pay correctly. Two journals that differ only in the lost price leave the same surviving payloads, because neither an instruction nor
its receipt repeats the bid and offer prices. Only hashes differ, and an entry cannot be rebuilt from those.

## Cost

One more key in the report.

## Test

`ClusterRestorerTest.endsInstructionsAtAGapAndKeepsTheLaterOnes`. The expected failure is
`keepsThePricesAtWhichAnInstructionAfterAGapWasAccepted`.
