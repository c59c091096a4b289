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

## The whole horizon in bounded memory

The first version kept 4,096 intervals for each battery and refused older seconds. It assumed that only a broken battery has
that many. Any shuffled backlog of six hours does (A2), and 90,000 batteries with a year of ordinary gaps filled a 6 GB heap
below the limit (A4). Three gaps a day for 180,000 batteries are 461 million over the horizon, so they must be on disk.

| Option | Verdict |
|---|---|
| A bitmap for each period | Not built. Uncompressed it is 40 MB a period and 1.7 TB in all, and compressed it is intervals again. |
| Pages of (day, 1,024 batteries), rewritten in place | Not built. One read answers a search. But a page can be newer than the snapshot or the restored log beside it, and would then call a reading a duplicate that the journal lacks. |
| **Immutable files named by their hash, listed in the snapshot** | Chosen. Repair, transfer and archiving are each a copy of a file by name, and applying an entry never reads the disk. |

Settlement drops duplicates itself, so forgetting an interval costs an empty correction, while inventing one loses a reading.
Every fallback therefore forgets. Files, searches and snapshots share one disk queue, which orders them without further state.

Files are never merged. A search reads one block of each file that is newer than the reading and covers its battery: 18 ms at
854 days. A shuffled backlog is the bad case, because its intervals are paged out before their neighbours arrive: three weeks
left 53 files of 4 MB in all, and a message took 21 ms. Thousands of such batteries at once would need merging.

Searches first took 4.9 ms even for yesterday's readings, all of it spent comparing 2,000 keys with 2,562 files. Skipping files by
time and by binary search made that 0.4 ms. Both are from a shared, loaded machine; `docs/metering.md` has the command.

A test with shuffled duplicates found one bug: paging out a late interval moved the battery's first resident second backward, so
the seconds above it were no longer searched for.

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

## The newest interval in a column

With [2,000,000 connections](two-million-connections.md), readings arrive in no order, and 45% of the metering threads' time went to two dependent
cache misses for each: the battery's pointer, and its array. After each snapshot, every array was also copied again. The end of the newest interval is now
in a column of its own, which is all that an ordinary reading touches. For 500,000 batteries in random order, on a busy machine, a reading's check and
insertion took 61, 58 and 58 ns before, and take 25, 36 and 18. The column costs 8 bytes for each battery index in each set.

## Where the dispatch journal is cut

Cutting directly before the seal would make each range end with its own seal. But the seal holds a digest of
the state at the cut, so the leader would have to stop accepting instructions until its tail was applied. The
cut is the leader's applied index instead, and each seal lies in the next range.
