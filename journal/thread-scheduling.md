# Thread scheduling

**Problem.** At 180,000 connections, every hop of an acknowledgement had a tail of 5 to 30 ms, although
not all CPUs were busy ([setpoint-pacing.md](setpoint-pacing.md)).

## Profile

`perf sched` covered 4 s of `stress` at scale 0.5, on 16 CPUs of a machine that also ran builds. A runnable
dispatch event loop waited 5.8 ms for a CPU at p99, a gateway's 9.9 ms and a simulator's 12 ms. Of the time
that servers and client spent in waits over 1 ms, 58% followed a preemption, and 91% was in waits that
ended with a CPU idle. In a small C program that woke five threads through sockets, the kernel put up to
three of them on the waker's CPU, where they started 3 ms or more apart. That kernel ticks at 250 Hz and has
a setting named `sched_vcpu_pack`, so other kernels may gain less from what follows.

**Roofline.** The medians of the hops with a CPU for each process add up to about 4 ms: 1 to reach the
leader, 1.9 to split and commit, 0.7 at the barrier and 0.5 back. The fsync takes 0.5 ms at p50 and 4 at p99,
so it is not the tail.

## Options

All runs are `stress --no-link-delay` at full scale, on an otherwise idle 32-core virtual machine, with a
temporary hop trace. Here a script changed the scheduling every 2.4 s within each 48 s run. Two commits
alternated three times; the later one has [fences](barrier.md#fences) and the
[Netty client](api-latency.md#the-client). Cells are p50 / p90 / p99 in ms of only 220 to 400 instructions,
and the script ran during bursts, so the p99 says little.

| Scheduling | Earlier commit | Later commit |
|---|---|---|
| The kernel's default | 15/22/27, 15/22/29, 14/23/35 | 11/23/34, 11/20/42, 13/29/58 |
| Classes: a 0.5 ms slice for api, dispatch and client loops; `SCHED_BATCH` for other threads | 11/15/22, 12/19/27, 11/17/31 | 10/19/49, 8.5/16/20, 7.8/13/19 |
| Classes, and six CPUs reserved for those loops | 11/15/27, 10/15/25, 9.8/16/31 | 7.8/13/28, 7.8/13/23, 7.2/11/21 |
| Classes, and one CPU for each of those processes | 9.6/15/28, 8.2/13/21, 8.4/13/19 | 6.3/11/26, 6.3/11/25, 6.7/11/18 |
| The same, and one CPU for each gateway loop | 6.4/11/23, 6.1/18/26, 6.1/13/27 | 5.1/16/24, 4.7/7.9/20, 4.6/13/36 |

`ThreadScheduler` applies the classes on every node. `CpuLayout` is the last row with five CPUs instead of
eight for api, dispatch and client, because the simulators need the others.

## Whole runs

`673debf` with pinned simulators and the trace, 30 s, alternating, without a violation. The second pinned
run was lost to an error in the sampling script. Cells are p50 / p99 / maximum in ms.

| | Classes only | Classes and pinning |
|---|---|---|
| Seed 7101, on a host that withheld CPU time | 11 / 35 / 67 | 7.7 / 29 / 54 |
| Seed 7102 | 8.7 / 22 / 31 | |
| Seed 7103 | 7.9 / 22 / 43 | 5.9 / 23 / 76 |

Pinning gains 2 ms at the median and nothing at p99, so it is off by default. Most of the slowest instructions wait for
confirmations: that hop has a p99 of 12 to 19 ms. In another traced run, most such waits coincided with a
stall of a simulator's thread, which got a CPU for only a quarter of that time.

On a machine that also ran builds, two pinned runs had a p99 of 52 and 53 ms, and pinned loops stalled for
up to 217 ms with almost no CPU time. A pinned thread cannot leave a CPU that another process takes, which
is the probable cause; there was no unpinned run to compare.

## Wrong guesses

- **A lower priority for simulators and gateways.** At scale 0.4 on a busy machine, nice 10 and 5 cut the
  commit's p90 from 24 to 14 ms, and raised the barrier's from 38 to 162 ms. Confirmations are on the path.
- **Pinning would also remove the tail,** as the first table's p90 suggested. It did not.
- **Safepoints.** In 40 s at full scale, three outside the settlers took over 3 ms, the longest 12 ms.
- **A tighter pacer after a burst.** A tolerance of 4 ms instead of 15 alternated within the five whole
  runs. The acknowledgement's p90 was 21, 13, 15, 14 and 11 ms against 22, 13, 15, 16 and 11. A region's
  fan-out finished later in four of the five, by 16% to 29% at p90.

## Two changes to fan-outs

Gateways now start a region at different rows, because they all used to load the same simulator at once.
Within one run on a busy machine, the barrier's p99 was 23 ms with that and 45 ms without.

A fan-out that was 500 ms late used to be unpaced, which flooded slow receivers. Its limit now doubles every
250 ms. That change was not timed alone.

## Not covered

A thread that a pinned thread starts, such as a worker of a parallel split, shares its CPU for up to a
second, until the next scan.
