# The dispatch leader's thread

## Problem

With 2,000,000 batteries behind hubs, a commit took 40 / 117 / 130 ms (p50 / p99 / maximum). With 1,000,000
connections on 110 gateways, the leader's node thread was 75% busy, and its stalls caused five elections. Neither
run could say whether batteries or gateways were the cause, and the second needed over 100 machines.

## Method

`LeaderBenchmark` runs five real replicas against in-memory gateways ([benchmark.md](../docs/benchmark.md)). It
reproduced the 75% on 16 cores at the first attempt. A temporary patch timed every task of the node thread, and
async-profiler sampled it for 8 s, kernel included. The two loads were:

- **Batteries:** 2,000,000 in hubs of 1,000 on 10 gateways, at 6,000 instructions a minute.
- **Gateways:** 1,000,000 on 110 gateways with 60 ms links, at 2,000 a minute.

The steps below are single runs on 16 cores of a shared machine whose hypervisor took 0 to 26% of the time. They
show where the time goes, but their latencies are unreliable.

## What each change gained

Shares are of the node thread's wall time. The third row's later run also had the first two changes.

| Change | Measure | Before | After |
|---|---|---|---|
| [Generated codecs](node-messages.md) | Encoding and decoding one gateway report | 6.3 us | 0.9 us |
| [A split by battery class](split.md) | 2,000,000 setpoints on one thread | 38 ms | 5.8 ms |
| Links of later gateways on three other threads | Gateways: sending; the whole thread | 37%; 75% | 16%; 47% |
| Feeds keep the entry's dictionary, and are built on those threads. Receipts travel with grants. | Batteries: building feeds and sending to gateways | 13% | 3% |
| Availability is merged incrementally | Gateways: the 100 ms tick | 3.2% | 0.6% |
| Batteries are kept in encoded pages | 2,000,000: encoding a snapshot; restoring it | 0.8 s; 6.7 s | 0.03 s; 2.1 s |
| Snapshots are written from shared parts | Batteries: pause of the process during a snapshot | 120 ms and an election | No election in three full runs |

These were not measured alone: offsets sent as runs, word operations for the delivery bitmaps, rounds of updates
150 us apart for each gateway, lookups in batches of 512 instead of 2,048 (which took 2.3 ms each), reports applied
in 0.5 ms slices, and results that reach a new leader up to 800 ms after the rosters. The last two answer a run with
69 gateways on separate machines, in which a commit took 435 ms although the election took 110.

A status query of all regions made three passes over the fleet. It now reads counters and classes. The benchmark
sends one each second, and it is not among the 70 largest entries of any profile taken since.

## Result

An otherwise idle 32-core machine at `0107899`, with `bench --workload stress --batteries-per-connection 1000
--instructions-per-minute 6000 --no-link-delay --duration-s 25 --period-s 10`. That commit also has the fence, the
pinned threads and cheaper hubs, so the gain is not from this file's changes alone. No run had a violation, a refusal
or an election.

| Batteries, seed | Acknowledgement | Commit | Setpoints | Server cores | Of them gateways |
|---|---|---|---|---|---|
| 180,000, 812 | 4.0 / 11 / 23 | 3.4 / 7.8 / 14 | 23.9 million | 2.85 | 0.70 |
| 2,000,000, 811 | 9.8 / 39 / 69 | 6.2 / 22 / 32 | 183 million | 10.14 | 4.75 |
| 2,000,000, 813 | 12 / 53 / 73 | 7.4 / 30 / 45 | 191 million | 9.27 | 4.76 |
| 2,000,000, 811, traced and profiled | 12 / 98 / 144 | 7.1 / 75 / 105 | 184 million | 9.73 | 4.59 |

At the larger size a reading costs 0.3 times as much and a setpoint 0.4 to 0.5 times, mostly because fixed costs are
shared. For gateways alone the ratios are 0.6 and 0.9. The p99 of 25 ms was missed.

`LeaderBenchmark` on that machine, with 1,000,000 batteries and no link delay:

| Gateways | Acknowledgement | Commit | Node thread |
|---|---|---|---|
| 10 | 8.1 / 21 / 27 | 4.8 / 14 / 16 | 19% |
| 110, traced | 16 / 79 / 86 | 5.0 / 14 / 16 | 32% |

The commit no longer depends on the number of gateways. The barrier does: there it waits for the slowest of 110
threads that share one process and 32 cores. It was later [traced with 69 real gateways](separate-machines.md#a-trace-at-1000000).

## What remains, and the roofline

In the traced full run the node thread was 32% busy, and its longest task took 13 ms.

| Work | Share |
|---|---|
| Polling, reading and decrypting outside tasks | 9% |
| Heartbeats, entries, fences and answers: TLS and system calls | 9% |
| Checks for re-splits | 3% |
| Splits | 3% |
| Applying entries, reports, delivery records and the barrier | 5% |

- **The disk.** All five replicas, twelve metering replicas and three settlers share one device. About nine times in
  25 s, the fsyncs of a majority of the replicas stalled together, for 9 to 43 ms. A burst has an instruction every
  2.5 ms, so one stall of 40 ms delays 16, and 25 make the 99th percentile. A later trace
  [found the settlers](commit-latency.md#stalls-from-other-roles-on-the-same-disk).
- **The host.** Its hypervisor withheld 41 to 61 processor-seconds from each large run, and 3 from the small one.
- **A fleet-wide instruction** is about 750 KB. By estimate it needs 2 ms to split, 0.5 ms to hash on each side, 3 ms to
  encrypt and send four times and 2 ms to sync, so 8 ms during which later instructions queue. Only 0.5% of the
  instructions are fleet-wide, but with those behind them they are over 1%.

Not tried: sending entries to followers from the link threads, run-length delivery bitmaps in the journal (by estimate
a third of its bytes), and a re-split check that looks only at changed batteries.

With [shorter gateway turns](gateway-io.md#turn-length-behind-hubs), smaller settler syncs and a resident heap, one run at
`1effb75` on the development machine had an acknowledgement of 13 / 50 / 71 ms and a commit of 8.7 / 31 / 44, on 13.0 cores.
A run there before those changes had 12 / 59 / 78, and an earlier idle machine 11 / 36 / 52 on 10.3 cores. The machines differ by
more than the versions, so no gain is shown for those changes. Most of the tail was
[in the barrier](barrier.md#a-credit-for-pauses).

## Fleet import

Plain ids and integers now bypass regular expressions and Unicode normalization, a part of new rows is examined once
instead of twice, and a part waits for a confirmation of leadership only if it is rejected. On the idle machine
180,000 rows take 3.9 s and 2,000,000 take 29 to 34 s. The earlier 6 to 8 s and 64 s were measured beside other work;
on the shared machine, 1,000,000 went from 32 s to 14 to 16 s, but its load varied, so the factor of two is uncertain.
The CSV, examination and codec changes together made no difference that showed there.

The aim was several times faster. Each 2,000 rows still take three round trips in sequence: to the leader, a commit
that stages them, and a commit that enrols them. Larger parts would lengthen tasks that already take 2 to 4 ms.
Pipelining needs the leader to validate against entries that it has not applied, and was not built.

## Wrong guesses

- **"The profile is flat."** The earlier profile sampled only Java code. With the kernel included, sending alone was
  half of the thread's work at 110 gateways, about 40 us a message, of which waking the receiver was the largest part.
- **"Long stalls are long tasks."** The election that was traced had no long task. Encoding a snapshot filled two
  arrays of 150 MB on a background thread, and every thread stopped, the keepalive thread included, presumably at a
  safepoint. All replicas did it at the same entry. A day of outcomes makes a larger snapshot at any fleet size.
- **Searching the rosters for each changed battery** should have beaten merging them all. With 110 rosters it saved a
  fifth, because each step of each binary search missed the cache. The leader now keeps the merged states, and merges
  again only when a roster's members change or a battery is on two gateways.
- **Link threads do not save processor time.** The node thread and the link threads together used 104% of a core, against
  75% before, although the fence was added in between. Control links of the first twelve gateways therefore stay on the
  node thread, where a fence or barrier report needs no second wake-up.
