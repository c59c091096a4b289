# A restarted replica was ready before it had replayed its log

**Found by** a model that tested the replicated journal with real processes.

## How it showed

A restarted follower reported ready with 2,030 of 2,042 entries unapplied.

## Cause

The replica measures its lag against one announced commit index at a time. The first target was 0, so the first heartbeat counted as having caught up. Any target that was reached late likewise gave 2 s of readiness.

## Fix

After a start, or after a target that took over 2 s, the replica lags until it reaches the next one in time.

## Cost

A rolling restart waits for each replay.

## Tests

`SuccessorTest.restartedReplicaIsNotReadyUntilItHasReplayedItsLog`.
