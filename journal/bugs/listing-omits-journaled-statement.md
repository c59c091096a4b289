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

## A statement that was published and not yet journaled

A settler could publish with a peer's signature, list the statement, and fail before its confirmation or the digest reached that peer. Listings then omitted the
statement until the other two had signed it.

A settler now also names as missing each statement for which it has seen a quorum of signatures, and publishes only once a majority has seen one. So every majority
includes a settler that has the statement or names it. A statement that only one live settler has signed is not named, so a slow peer does not fail listings. A query
waits up to 500 ms for a named statement, which normally follows within a round trip. No message changed.
A first version also named a statement whose checkpoint had no quorum, so listings failed while one settler was down and another had diverged.

That knowledge was at first in memory, so a restart of the peer omitted the statement again. It is now an empty file, synced before the confirmation is sent, which costs one fsync for each
statement. Publishing only after the digest's commit was rejected: it would stop publication whenever the dispatch journal has no leader. So was counting a restarted settler as unsure until it
has finished every seal from before its start: one correction that waits for the archive would then fail all listings.

## Cost

Two more components in the answer, the second in format version 4. With one settler down, listings answer 503 from another's start until it has read the
dispatch journal, which needs a leader. With five settlers, the earlier signers of a result can publish it one resend (500 ms) later.

## Test

`SettlerReadinessTest.doesNotOmitStatementsOnTwoNewHostsWithEmptyArchives`, `SettlerClientTest`, `StatementStoreTest.namesAStatementAsMissingOnceAPeerMayHavePublishedIt`
and `SignatureExchangeTest.completesOnlyOnceAMajorityHasSeenTheQuorum`.

A later review first ran the new cases of `StatementStoreTest` without their fixes. The one above failed, and its last assertion, after the peer's restart, failed until the file was added.
`doesNotNameAStatementWhoseCheckpointHasNoQuorum` failed with the first version.
