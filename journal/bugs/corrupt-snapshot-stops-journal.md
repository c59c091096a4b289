# A corrupt snapshot was not repaired, and a handover to its replica stopped dispatch

**Found by** a model that tested the replicated journal with real processes.

## How it showed

One bit of a stopped replica's snapshot was flipped, and the leader later got SIGTERM. No cease was accepted for 45 s, with all five replicas running.

## Cause

The replica had deleted entries that its peers' older snapshots did not cover. It dropped those snapshots, and asked for no new one. The leader chose its
successor by the synced index alone. That successor could not apply its term's first entry, so it appended nothing, and no peer ever took another snapshot.

## Fix

- A peer whose snapshot is too old or absent is told to take a new one.
- A follower reports that it cannot lead while it lacks a snapshot, replays, lags or is stopping.
- A replica that is elected with such a backlog hands over after three election timeouts.

## Failed attempts and rejected options

Handing over at once after the election caused up to three needless terms after a restart of all replicas, when each has a short backlog.
Forbidding such a replica to campaign was rejected, because it may be the only one with a log that can win.

## Cost

Several peers may take a snapshot at once during a repair. `FollowerProgress` has a new component in format version 3.

## Tests

`SuccessorTest`. Each of its tests failed before the fix.
