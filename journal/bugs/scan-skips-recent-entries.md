# The background scan skipped the newest entries and the snapshot

**Found by** a model that tested the replicated journal with real processes.

## How it showed

A bit was flipped in a running follower's journal of under 1 MiB. After 60 s the entry was still corrupt, and the replica was ready.

## Cause

The scan read only entries that were not cached, and the cache holds 16 to 20 MiB. A pass also had no fixed end, so it did not return to the first entry while the log grew quickly. Nothing read the snapshot.

## Fix

Each pass reads from the disk up to the index that was committed and durable at its start. The snapshot's checksum is scanned too, also by `journal check`, and a corrupt one is taken again.
A repair creates a deleted segment again, even if it is the open one.

## Cost

A replica reads up to 1 MiB/s of entries even if all are cached, and up to 1 MiB/s of its snapshot.

## Tests

`StorageFaultTest.scrubRepairsAnEntryThatIsStillInMemory`, `scrubReturnsToTheFirstEntryWhileTheLogGrows` and `scrubReplacesTheCorruptSnapshotOfARunningReplica`.
