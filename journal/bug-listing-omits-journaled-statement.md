# A majority of settlers could omit a published statement

## Found

A model that tested the auditor's tools suspected it from the code, because `audit` raises a `fork` alarm for such a listing. A
unit test shows the omission. It was not reproduced on a cluster.

## Cause

A listing needs a majority, which includes a signer of each statement. But a signer that has lost its disk, or restarted before it
completed the seal, no longer has the statement.

## Fix

Each settler's answer also names the statements whose digests it has received from the dispatch journal, and that it lacks. If no
answer has one of those, and a settler did not answer, the listing fails with 503. Counting what a settler has only signed was
rejected by argument: with one settler down, listings would fail at every seal.

## Cost

One more component in the answer. A statement is not covered until a settler has received its digest.

## Test

`SettlerClientTest`.
