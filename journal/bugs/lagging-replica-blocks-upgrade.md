# After an upgrade, a lagging replica kept its peers in their chain check

**Found by** a model that tested the upgrade with real processes. It also read the case of the empty peer, which a simulated cluster confirmed.

## How it showed

One of three replicas was down until its peers had deleted the entries that it held. After the upgrade, one up-to-date replica started 2 s late.
All three stayed `recovering`. With one empty and one lagging peer, the only up-to-date replica exited as another cluster's.

## Cause

No journal directory of format 2 has a marker. For such a log, the new chain check took every older log without a shared entry for a mismatch, also an empty one.
The lagging replica accepted its newer peer and verified itself, and one verified mismatch blocks a majority.

## Fix

An empty peer is compatible. A peer whose log ends before this one starts is a mismatch only if it has recovered, because it then holds every entry that committed before the upgrade.
While it recovers it blocks no majority, and it counts toward one once another peer shares an entry with this log.

One case remains: an unmarked log that overlaps no running peer's. It waits for another peer, [or for an administrator](lagging-peers-block-resume.md).
Accepting it was rejected, because another cluster's directory looks the same and would replace the journal.

## Cost

`ChainSample` has one more component in format version 3. An unmarked foreign log with higher indexes, terms and times passes if empty replicas complete its majority and no recovered peer answers.

## Tests

`UnmarkedLogTest.recoversAfterALaggingMinorityHasVerifiedItselfFirst` and `recoversWithOneEmptyAndOneLaggingPeer`.
`ForeignLogTest.emptyPeersDoNotVerifyAnUnmarkedLogThatRecoveredPeersLack` covers the refusal.
