# One clock that had stepped back set journal time after the other replicas restarted

**Found by** a model that tested the replicated journal with real processes.

## How it showed

One replica's wall clock was 600 s behind for 140 s, and the other four restarted. Journal time was then 6 s behind, and 20 of 20 ceases were refused as `issued_in_future`.

## Cause

The replica's local time slewed away from the median without a limit, and stayed confirmed for the life of its process. Starting replicas take the time of a confirmed peer.

## Fix

A local time is confirmed only while it is within 1 s of the median, and does not slew toward a wall clock that most hosts contradict.

## Cost

None measured. The median is computed for each message that a replica sends.

## Tests

`JournalClockTest.replicaWhoseClockSteppedBackImposesNoTimeOnThoseThatRestart` and `replicaWithASlowWallClockImposesNoTimeOnThoseThatRestart`.
