# At an upgrade, a replica with damaged entries exited as another cluster's

**Found by** a model that tested the upgrade with real processes.

## How it showed

On the replica with the highest commit index, the entries at its peers' commit indexes were damaged. It exited with "shares no entry" at each start, and its two peers could not recover.

## Cause

The chain check samples one index for each peer. For the newer of two unmarked logs, it took an unreadable entry for a mismatch.

## Fix

An unreadable entry proves nothing. The check asks instead whether a gap lies between the peer's committed entries and this log. Without one, the peer checks
the hash link to its own last committed entry before it takes any entry, so it cannot lose committed entries to a foreign log.

## Cost

A foreign unmarked log whose sampled entries are damaged, and whose terms and times fit the chain, is no longer stopped at its start.

## Tests

`UnmarkedLogTest.recoversAlthoughTheEntryAtThePeersCommitIndexIsCorrupt`.
