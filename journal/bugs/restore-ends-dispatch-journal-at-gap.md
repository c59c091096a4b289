# A restore ended the dispatch journal at a gap

## Found

The model that wrote `restore.md` listed it as open. If a committed dispatch entry after the last signed seal had no intact copy,
`--accept-gaps` discarded the later entries too. A first attempt kept only exclusions and revocations.

## Cause

Later entries may depend on the lost one, whose type is unknown. One that names a lost battery or region would fail the replay and
stop all statements.

## Fix

Entries keep their indexes, and each is checked against the state that the surviving ones give. Batteries, regions and shards are
numbered in order, so a reference past a lost one is out of range and cannot name another. Only such entries are discarded, and
the report lists them.

A cease takes the place of the gap and of a discarded instruction, so nothing is billed for longer than it ran. An import that
spans a gap loses its end entry, so the new leader repeats its lost steps, such as reserves.

## Cost

Later receipts no longer match their entry hashes. A lost ruleset, price or move is missing from the statements that follow it, as
it is after any restore.

## Test

`ClusterRestorerTest.keepsTheDispatchEntriesAfterAnAcceptedGap`, `endsInstructionsAtAGapAndKeepsTheLaterOnes` and
`discardsAndNamesOnlyTheEntriesThatDependOnAGap`.
