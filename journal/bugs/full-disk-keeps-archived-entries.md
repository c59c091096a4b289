# A full disk kept its archived entries

**Found by** a model that read the consensus code. A simulated cluster confirmed it.

## How it showed

A follower with an exhausted disk, and a replica with a low disk but no recent snapshot, deleted nothing after their entries were archived.

## Cause

The archive's progress is an entry, which an exhausted disk does not take. And deletion needs a snapshot, which was taken only after 32 MiB of the new work that a low disk refuses.

## Fix

The leader sends the archived index to such a follower. A replica with a low disk takes a snapshot whenever the archived index passes its last one.

## Cost

More snapshots while a disk is low, and a new message in format version 3.

## Tests

`StorageFaultTest.exhaustedFollowerDeletesTheEntriesThatAreArchivedLater` and `lowDiskDeletesArchivedEntriesBeforeTheSnapshotIntervalEnds`.
