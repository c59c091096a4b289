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

## Reports as changes, and a worker

### Problem

With 2,000,000 batteries on 168 gateways, the node thread was 69% busy with 40 regions and 78% with 330, and 85% and 92% in the 12 s after the loss of a site.
Single tasks took up to 71 ms. Most of that grew with batteries times gateways, or with regions times gateways: every report held a summary of
every region, and every changed roster whole.

### Method

`LeaderBenchmark --regions 330 --lost-replicas LEADER`, with async-profiler at 1 ms in every replica. **Each row is one run,** on 16 CPUs of a machine that other work kept
at a load of 25 to 75. Cells are the leader's CPU milliseconds a second, before the fault and in the 12 s after it. Noise is about 10%.

| Build | Node thread | Worker | Link threads | Collector |
|---|---|---|---|---|
| Start | 777; 917 | | 827; 769 | 326; 992 |
| Reports as changes, merged on a worker | 501; 664 | 313; 591 | 817; 883 | 234; 918 |
| Running sums of telemetry; lookups on followers; waiters by gateway | 550; 572 | 189; 631 | 932; 954 | 401; 1,017 |
| No offsets in updates; recent batteries as columns; a reserved heap | 488; 556 | 175; 435 | 842; 877 | 138; 187 |
| The same without the compiler's speculation. Not kept | 513; 593 | 187; 486 | 888; 927 | 133; 218 |
| Polling the link threads, and the cheaper re-split planning and splits of the same day. No profiler | 316; 410 | 156; 438 | 781; 875 | 104; 163 |

The third row ran on the busiest machine, with the leader on six CPUs of its own. Since rows hold several changes, these are the profiles' figures for each:

| Change | Work | Before | After |
|---|---|---|---|
| Worker | Merging reports, availability, limits and records on the node thread, in the fault | 282 | 17 |
| Worker | Telemetry on the node thread, in the fault; its longest task | Over 130; 71 ms | Under 5 |
| Running sums | The whole worker, before the fault | 313 | 189 |
| Lookups on followers | The node thread, in the fault | 94 | 18 |
| No offsets in updates | Encoding rosters on the worker, while batteries reconnect | 186 | 0 |
| Region metrics on the worker | A new leader's longest task | 102 ms | Not on the node thread |
| Waiters by gateway | The barrier, in the fault | 10 | 10 to 14: no gain that showed |
| Polling; no gateway on the node thread | Netty's own work on the node thread; the second figure has 40 regions | 80 | 53 |

The heap was not measured apart from the columns, nor the cache of host clocks at all.

The last build, with 330 regions, the leader's site lost and back, and no profiler. Each size is one run, and neither had a refusal. Cells are before the fault, until the return, and after it.
A task's time is elapsed, so it includes waits for a CPU.

| Batteries | Node thread busy | Longest task, ms | Longest acknowledgement, ms | Over 500 ms |
|---|---|---|---|---|
| 2,000,000 | 32%, 35%, 30% | 60, 33, 34 | 349, 342, 415 | 0 of 4,520 |
| 4,000,000 | 36%, 45%, 37% | 23, 163, 66 | 315, 408, 537 | 15 of 3,200, all in the first second of the return |

In that second the node thread waited 666 ms for a CPU. Of the two long tasks after the fault, one of 141 ms was a split on the new leader, and the other was not traced.

With 40 regions and two followers lost, one run was 37% and 39% busy, with tasks of up to 14 and 33 ms. The longest of its 2,600 acknowledgements took 383 ms.

### Decisions

- **One report at a time.** A window of reports would need gap detection and a log of unacknowledged ones. With one, changes combine while the leader is slow, and the worker's
  queue is bounded by the number of gateways. A repeat costs the node thread one comparison. The delay before results for a new leader became unnecessary.
- **One worker,** not one for each region or gateway. It peaked at 0.6 cores, and needs no lock. It gets a copy of the journaled availability in each tick, for 7 ms a second.
  A mirror that the worker updates itself would save that, but must follow every other entry that moves a battery.
- **Lookups go through the leader.** Gateways could ask followers directly, at no cost to the leader, but a follower may not know of an enrolment or a change of hub that was just
  acknowledged. A worker would need a second copy of the fleet's index.
- **The heap follows the fleet.** A fixed `-Xms` needs the fleet's size at `cluster init`, and delays the start by 6 ms a megabyte on some hosts. A replica without its heap
  campaigns last, and is not barred, so a whole cluster's restart does not wait. The cost is about 0.8 GB on each follower at 2,000,000 batteries.

On separate machines, before the reserved heap, one stall of 136 ms caused five elections in 6 s. Each new leader's keepalive thread stalled too, with little stolen time. Their profiles
had up to 1.3 s of committing heap pages, and up to 190 ms of zeroing a second 16 MiB buffer chunk. A dispatch node now has one chunk of 64 MiB.

### The return of a site

No collapse was reproduced with light gateways. In the first run with a return, 33 instructions took 500 to 769 ms in the first second. The node thread then waited 662 ms for a CPU,
because two replicas caught up on five cores while 56 gateways reopened their links in the same machine. Its own work did not grow. With the leader on its own CPUs, the longest took
373 ms. The collapse of the whole product on one machine was not repeated, so that a lack of CPU caused it too is only likely.

On separate machines the return refused nothing, but the barrier's median was 254 ms for 10 s. The restarted gateways took batteries at once, while their node threads had a quarter of a core beside the compilers.

### Wrong guesses

- **Telemetry would be cheap once it had left the node thread.** Adding 168 summaries three times a second still took 220 ms a second, nearly all of it cache misses.
- **Publishing it in the tick would do.** The control loop's tick runs just before, so it saw sums that were 100 ms old, and six of its tests failed. Sums now follow each report.
- **A new leader compiles for seconds because of speculation.** Turning that off saved some compiler time, and made every other thread slower.

### What remains

With 40 regions, splitting takes 80 ms a second and applying availability 43, and the thread was 42% to 45% busy under the profiler. Tasks over 10 ms remain: a fleet-wide split,
and a new leader's first splits and queries. The link threads take 0.8 cores for about 60,000 small messages a second, by estimate. While batteries reconnect, each report
with a new one still fetches its whole region's setpoints again, for 0.2 cores.

## Messages, rosters and the limits

### Problem

With 2,000,000 connections on 168 real gateways, the first instruction of a burst committed in 4 to 7 ms and later ones in 14, and the time outside the leader was 13. The leader's tasks were short and its queue was empty. By estimate, it
then handled 90,000 packets a second, through a tunnel in user space. Its report worker used 0.41 cores, half of that to merge rosters again, as it did whenever one gateway was deprioritized or restored.

### Changes

They were not measured separately, and the savings are estimates.

| Change | Saves, with 168 gateways |
|---|---|
| Followers get no barrier reports, since only the leader answers | 6,700 messages a second, and their TCP acknowledgements |
| A gateway spaces its barrier reports by 50 µs for each gateway | Up to half of them in a burst |
| A round of updates skips a gateway whose grant has just carried setpoints | 6,700 messages a second in a burst |
| A grant request uses its grant's connection | Their TCP acknowledgements |
| A link thread sends control messages first, and builds updates in slices | A wait of up to 20 ms behind a fleet-wide update |
| `MergedRosters` keeps up to four states for each battery | Every merge after the first. Light gateways seldom change their service, so the benchmark cannot show it |

### Result

`LeaderBenchmark` at 2,000,000 batteries, `efc22a52` against `11ddd328`, alternating. Two benchmarks ran at once on 16 CPUs each of an otherwise idle machine. The first run of the earlier commit also lost much CPU time to the host.
Both commits have the [barrier that runs during an election](barrier.md#the-previous-leaders-grants).

| Regions; lost replicas | Commit | Node thread busy, before the fault | Longest task, ms | Longest acknowledgement after the loss; after the return | Over 500 ms, of 3,800 |
|---|---|---|---|---|---|
| 330; the leader | Earlier | 34%, 41%, 39% | 69, 22, 27 | 312, 312, 304; 818, 257, 212 | 146, 0, 0 |
| | Later | 42%, 43%, 38% | 33, 25, 20 | 404, 293, 271; 375, 277, 394 | 0, 0, 0 |
| 40; two followers | Earlier | 51%, 44%, 44% | 22, 14, 15 | 356, 253, 287; 327, 484, 317 | 3, 0, 0 |
| | Later | 45%, 45%, 42% | 19, 14, 11 | 260, 267, 254; 359, 516, 317 | 0, 1, 0 |

**Wrong guess: that fewer packets would save the link threads' time, or shorten the commit.** The machine's TCP segments fell from 75,000 a second, in one run elsewhere, to 54,000. But the link threads used 1,040 ms a second before and 970 to 1,080 after, and the latencies
are within the noise. On separate hosts, the typical commit stayed at 16 to 19 ms. So its cause there is still unknown. The next step is to timestamp an entry at each hop.

The targets of 35% and 10 ms are missed. No part of the profile is much over a tenth of the thread's work. A fleet-wide instruction needs 23 ms of parallel work, and on the node thread another 5 to decide and append it, 7 to encrypt it for four followers, and 5 to apply it.

### Beyond the target

Single runs at `00e61880` with 330 regions, each alone on that machine. The host withheld much CPU time from the second.

| Load | Node thread | Link threads, of 3 cores | Acknowledgement p50; p99; maximum | Over 500 ms |
|---|---|---|---|---|
| 20,000 instructions a minute, with the leader's site lost and back | 65% to 69% | 1.6 to 1.8 | 146; 565; 663 before the fault, and at most 467 after it | 118 of 10,673 |
| 6,000 a minute, and four fleet-wide reversals a second | 52% | 1.6 | 222; 549; 615 | 28 of 1,080 |
| 6,000 a minute, and 250 more a second, one region after another | 73% | 1.4 | 71; 553; 573 | 83 of 1,080 |

Nothing was refused. No queue or commit took over 122 ms, and the slow answers had up to 406 ms outside the leader's stages, where the benchmark's own process may be the cause. By extrapolation, the node thread is full at 35,000 to 40,000 instructions a minute.
Runs at 4,000,000 and 8,000,000 batteries gave no result, because their imports had not finished in the 190 s allowed.

### A cold successor

On separate hosts, a leader handed over in the middle of a burst. Its successor's first 20 splits took 5 ms on average and up to 33, and the next 50 about 2, against 0.3 later. About 25 acknowledgements took 500 to 578 ms. Probably the warm-up's
compiled code does not survive the real fleet's branches. That guess was wrong; see below.

## Cold code, wake-ups and the heap

### Why a successor was cold

A follower's compilation log, at 2,000,000 batteries, showed the cause. At its election the innermost loops of the split (`limitSetpoints`, `addValues`, `writeBlock`) were still in profiling code, whose counters the parallel
loop's threads share. The warm-up had queued them for the optimizing compiler. But that compiler has the lowest priority and a long queue at start-up, and the JVM drops a queued method that has not run for 50 ms. Another run had only about 70 deoptimizations
around the election, and one cause of them in the split: a descending loop that failed its check of the limit.

| Option | Result |
|---|---|
| **Keep queued methods (`TieredCompileTaskTimeout`), and unused code (`-UseCodeCacheFlushing`)** | Chosen. The log put the flushing of unused code at 24 to 44 major collections, which a follower reaches within hours |
| Thresholds scaled by 0.1, without speculation | At 180,000 batteries the new leader's thread fell from 260 to 230 ms a second, but the replicas compiled with 2 cores for over 20 s after they were ready |
| Only the first compiler | The same node thread as the default in the first 20 s, at that size. So the thread's fixed cost is wake-ups and cache misses, and not the quality of the code |
| Followers repeat real splits | Not needed, and it would put tasks of several milliseconds on the path of a commit |

These were single runs on four busy CPUs.

On separate hosts without the fix, a new leader's sixth instruction was fleet-wide and took 119 ms. The next 80 took 1 ms each, but queued for up to 300. A time slice of 3 ms alternated with about 15 ms of other tasks, by inference from those rates.
A slice now lasts as long as other tasks have delayed it, up to 8 ms, and a poll of the link threads ends after 2 ms instead of 512 messages.

### Wake-ups

On those hosts a quarter of the node thread's samples were in `epoll_wait` and `recv`. The savings are counts, and were not timed separately.

| Change | Saves, with 168 gateways |
|---|---|
| Grants are confirmed by the regular round of heartbeats | About 80 of 180 rounds a second, each of eight messages |
| Each link thread is woken once, at the end of a task | Up to 168 wake-ups in a round of grants |
| The worker's results join the poll of the link threads, which is 1 ms instead of 0.5 | Up to 1,680 and 1,000 wake-ups a second |
| A gateway with a prompt leader probes followers every 800 ms | 630 of each follower's 840 probes a second. It came after the runs below |

### Result

`LeaderBenchmark` at 2,000,000 batteries, `19f9d706` against the first three changes above, with the compiler options, the [higher bound of floods](floods.md#the-bound-was-too-low-for-large-fleets) and the smaller heap.
They alternated, with two benchmarks at once on 16 CPUs each of an idle machine. The site was lost for 10 s. One earlier run reached the script's time limit, which included its import.

| Regions; lost replicas | Commit | Node thread before the fault | Longest task before it, ms | Longest acknowledgement after the loss; after the return | Over 500 ms, of 2,480 |
|---|---|---|---|---|---|
| 330; the leader | Earlier | 39%, 41% | 30, 23 | 217, 243; 389, 365 | 0, 0 |
| | Later | 42%, 36%, 35% | 29, 13, 12 | 236, 256, 292; 405, 494, 654 | 0, 0, 12 |
| 40; two followers | Earlier | 45%, 43%, 47% | 11, 10, 11 | 258, 222, 350; 415, 570, 418 | 0, 12, 0 |
| | Later | 40%, 40%, 39% | 23, 22, 10 | 177, 224, 247; 699, 339, 447 | 22, 0, 0 |

The link threads stayed at 1.0 to 1.2 cores. In the 7 s of the later runs' return, the node thread waited 0.9 to 1.7 s for a CPU.

One run at 4,000,000 batteries in 330 regions had all changes, and lost the leader's site. The leader had six CPUs and the rest fourteen, on a machine with a load of 45 to 100. Nothing was refused.

| Phase | Node thread | Longest acknowledgement, ms | Over 500 ms |
|---|---|---|---|
| Before the fault, with one election that was not traced | 42% | 751 | 56 of 840 |
| After the loss | 46% | 380 | 0 of 960 |
| After the return | 48% | 581, with commits of up to 381 | 21 of 720 |

The successor's log showed the split's loops fully compiled during its warm-up. In its first second its median split took 0.4 ms, against 0.3 before, but one task took 109 ms while its thread waited 343 ms for a CPU.

### The heap

A follower's live data is 303 MB at 2,000,000 batteries, of which 182 are encoded batteries and cached entries. A new leader with 12 gateways had 620 to 680 MB after its collections, and allocated 300 MB a second. The reservation is now 550 bytes
for each battery instead of 800, and grows only once live data is four fifths of it. The leader's resident memory was 1.43 to 1.51 GB in all six later runs, against about 2.0.

### The fleet-wide split

In one process with 330 regions it takes 32 ms of CPU time in the parallel loop, and 4 ms outside it. Half of the first is encoding, and a quarter is moving setpoints, which mispredicts a branch for most batteries.
Encoding 2,000,000 values took 11.1, 11.2 and 12.3 ms with a branch and a call in the loop, 10.4, 10.9 and 11.5 with a list of misses, and 8.6, 8.6 and 10.3 with a flag for the block, which was kept.
Reading those values once takes about 1 ms.

### The typical acknowledgement, hop by hop

The floor is for one machine. It counts 0.125 ms for a message and 0.55 for an fsync, both [measured](commit-latency.md#roofline), 0.07 for a hand-over between threads, and 0.4 for parsing and signing. The measured column is one run of `stress` with
2,000,000 batteries behind hubs at `f46335cc`, on an idle 32-core machine that also ran the simulators.

| Stage | Steps | Floor, ms | Measured |
|---|---|---|---|
| Outside the leader | Four messages, three hand-overs, parsing and signing | 1.1 | 6.2 |
| Queue | | 0 | 1.5 |
| Split | About 70,000 setpoints | 0.2 | 0.6 |
| Commit | Two messages, two hand-overs and an fsync | 0.9 | 5.2 |
| Barrier | Two messages and two hand-overs, during the commit | 0 | 3.7, in two thirds of the cases for a gateway's report |

No stage stands out: each is several times its floor. A burst has an instruction every 2.5 ms, and the leader's thread is 38% busy on average, so it is probably saturated during bursts. A request then waits in its socket, which counts as outside the
leader, and so does a follower's answer, which counts as commit. That is an inference. The hops were not timed singly, because the only idle machine was taken, and on the shared one the median varied between 10 and 210 ms.
**So the rise of the median at 180,000 connections is not explained, and the targets of 6 and 10 ms are missed.**

### What stands in the way

| Target | Obstacle |
|---|---|
| 35% with 40 regions | Splits and re-splits take about 85 ms a second, and applying entries 55. The rest is spread over messages, of which each costs 25 to 40 µs on cold caches |
| No task over 10 ms | A fleet-wide split is 4 ms plus 32 ms divided by the idle cores. Dividing it into tasks needs a copy of the classes, since availability changes meanwhile |
| Link threads | 1.1 cores for an estimated 37,000 messages a second, of which 17,000 are grants and their requests. A longer grant interval would shorten every delivery window |
| No acknowledgement over 500 ms at a site's return | On 16 CPUs the returning gateways and replicas take the leader's CPU. The replicas also fetch their missing entries from the leader. Fetching them from a follower was not built |
