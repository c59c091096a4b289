# One replica on another cluster's journal replaced the journal of all

**Found by** a model that tested the replicated journal with real processes.

## How it showed

A rehearsal cluster had the same `id`, a higher term and a deleted prefix. Its `data/journal` was put under one production replica.
All five replicas then held the rehearsal's journal, and 20 of 20 accepted instructions were unknown.

## Cause

The authority's marker was only in `data`, and its presence skipped the chain check for any `data/journal` below it. A follower compared only
the entry directly after its commit index, so a batch that started later made it restart its log.

## Fix

1. `data/journal` has its own marker. The node and `restore` refuse a foreign one before they use the log.
2. The chain check runs at every start, because a rehearsal on a copy of the cluster's directory has the same authority. Term and time never
   decrease along a chain, so the two last committed entries can contradict each other even if the logs do not overlap.
3. A follower applies that test to each entry before it discards its own committed ones.

One case remains undetectable: a log with the same id, epoch and authority, whose retained entries all have a higher index, term and time
than the cluster's last commit. To each peer it looks like the journal's continuation. An unmarked foreign log that is wholly older looks like an
old disk, and is replaced by the cluster's journal.

## Failed attempts and rejected options

Requiring a shared entry of every unmarked `data/journal` was rejected. No directory of the previous release has the marker, so its backups, which are
promised to catch up, would be refused.

## Cost

One more round trip at each start, after a wait of up to 100 ms for the next probe. `ChainSample` has a new component in format version 3.

## Tests

`ForeignLogTest`: before the fix, the followers' first index became 276. `NodeIdentityTest.refusesTheDataOfARehearsalClusterWithOrWithoutItsMarker` covers the marker.
