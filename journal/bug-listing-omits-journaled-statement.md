# A majority of settlers could omit a published statement

## Found

A model that tested the auditor's tools suspected it from the code, because `audit` raises a `fork` alarm for such a listing. Another
reproduced it on a cluster: two settlers with empty disks and empty archives, as on new hosts, answered a listing with 200 while the third was down.

## Cause

A listing needs a majority, which includes a signer of each statement. But a signer that has lost its disk, or restarted before it
completed the seal, no longer has the statement.

## Fix

Each settler's answer also names the statements whose digests it has received from the dispatch journal, and that it lacks. If no
answer has one of those, and a settler did not answer, the listing fails with 503.

That first fix missed a settler that had not yet received the digests, or never would because the replicas had deleted them. So a settler now asks the
leader for the commit index at its start. Until it has read that far, it is not ready, counts toward a listing only if all settlers answer, and
calls no statement or checkpoint absent.

Rejected by argument:

- Distrusting a host's own empty archive. A new cluster would not publish until all its settlers had started, and old disks would still omit statements.
- Counting what a settler has only signed. With one settler down, listings would fail at every seal.

## Still open

A settler may publish with a peer's signature, list the statement, and fail before either its own signature or the digest reaches that peer. Listings then omit the
statement until the other two have signed it. Only the second rejected option covers that.

## Cost

Two more components in the answer, the second in format version 4. With one settler down, listings answer 503 from another's start until it has read the
dispatch journal, which needs a leader.

## Test

`SettlerReadinessTest.doesNotOmitStatementsOnTwoNewHostsWithEmptyArchives`, `SettlerClientTest` and `StatementStoreTest`, whose
`namesAStatementThatItHasSignedAsMissing` is the expected failure.
