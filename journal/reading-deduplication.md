# Counting each reading once

## Problem

Batteries resend whatever is unacknowledged, gateways retry, and leaders change. The shard must drop every
duplicate, must never acknowledge one whose original could still be lost, and must do it for 60 million
shuffled readings in 30 s.

## Options

| Option | Verdict |
|---|---|
| Journal duplicates and let the replay drop them | Not built. The replay does drop duplicates, but each resent reading of a closed period would produce an empty correction. |
| One set on the leader, with an undo log for the uncommitted tail | Not built. It saves one insertion a reading, but a mistake in the undo acknowledges a lost reading. |
| **A committed set on every replica, and a copy that lives for one term** | Chosen. The tail's readings vanish with the term, so nothing is undone. The seeded bug `stale-deduplication` shows the data loss without this. |

A battery's seconds are sorted intervals in one array, so the usual reading extends the last bound. Copies
share the arrays until one side writes, and snapshots use the same mechanism.

A battery that reports every other second would grow its array by 690 kB a day. Closing its oldest gaps would
bound that, but a late reading in a closed gap would then be acknowledged and never counted. Instead, beyond
4,096 intervals the oldest seconds become untracked, and readings for them are refused by name.

## Measurements

The state machine alone, without network or disk, about 10 million readings each. Thread CPU time of one run
after a warm-up, on a machine with a load average above its core count, so these are upper estimates.
"Accept" is deduplication, sorting, encoding and hashing on the leader. "Apply" runs on every replica.

| Input | Accept, ns a reading | Apply | Snapshot capture | Snapshot size |
|---|---:|---:|---:|---:|
| Live, 90,000 batteries in the shard | 154 | 27 | 1.3 ms | 3.6 MB |
| Live, 1,000,000 batteries | 277 | 39 | 3.8 ms | 40 MB |
| Backlogs of 1,200 shuffled readings over 40 periods | 186 | 27 | | |

Today's load is 2% of the leader's thread, and a million batteries in one shard would be a third. The 30
million backlog readings of one of two shards take 6.4 s of the 30 s allowed. The state machine is therefore
not the limit, and it was left untuned.

## Where the dispatch journal is cut

Cutting directly before the seal would make each range end with its own seal. But the seal holds a digest of
the state at the cut, so the leader would have to stop accepting instructions until its tail was applied. The
cut is the leader's applied index instead, and each seal lies in the next range.
