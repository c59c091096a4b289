# A rejected meter correction could become pending again

## How it showed

A model acting as a tester read that the ledger keeps only 100 finished corrections. The test below showed that repeating an older proposal made it pending, so it could be approved after its rejection.

## Fix

An older correction loses its rows and reason, and keeps its id, digest and state for as long as its proposal could be accepted.

## Cost

Up to 100,000 such records, or 50 MB of a snapshot. Further proposals are refused.

## Test

`MeterCorrectionApprovalTest.remembersARejectionAfterManyLaterCorrections`.
