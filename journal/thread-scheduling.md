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

`ThreadScheduler` applies the classes on every node. `CpuLayout`, which is in `8a7525d`, was the last row with five CPUs instead of
eight for api, dispatch and client, because the simulators need the others.

## Whole runs

`673debf` with pinned simulators and the trace, 30 s, alternating, without a violation. The second pinned
run was lost to an error in the sampling script. Cells are p50 / p99 / maximum in ms.

| | Classes only | Classes and pinning |
|---|---|---|
| Seed 7101, on a host that withheld CPU time | 11 / 35 / 67 | 7.7 / 29 / 54 |
| Seed 7102 | 8.7 / 22 / 31 | |
| Seed 7103 | 7.9 / 22 / 43 | 5.9 / 23 / 76 |

Pinning gains 2 ms at the median and nothing at p99, so it was off by default, and was later [removed](#yielding-and-weights). Most of the slowest instructions wait for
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
250 ms. That change was not timed alone, and was [later replaced](overload.md#the-options-at-full-scale).

## Yielding and weights

Each gateway and simulator loop then recorded its gaps between two polls, with its running and waiting time from
`schedstat`. In 60 s there were 25,000 gaps over 4 ms, and the waits clustered at multiples of 4 ms, the kernel's tick.
A busy loop never blocks, so a thread that the kernel queues behind it waits for a tick, whatever its slice. And a short
slice preempts only while a thread has used less than its share, which the leader exceeds in a burst.

The roofline explains why threads share CPUs at all. During a fan-out, twelve gateways and simulators worth fifteen
cores are busy, and about three cores serve the rest: 30 of 32.

One full-scale run, with [short windows](setpoint-pacing.md#short-windows-on-short-links), changed the variant with each
burst. Cells are p50 / p90 / p99 in ms of 480 instructions.

| Variant | Acknowledgement | Commit hop | The last gateway reads the fence, after the commit |
|---|---|---|---|
| Classes only | 6.9 / 14 / 21 | 2.4 / 4.9 / 8.7 | 0 / 2.5 / 7.2 |
| Loops have a 0.5 ms slice and call `sched_yield` after each batch | 6.6 / 11 / 18 | 2.3 / 4.1 / 6.8 | 0 / 1.1 / 3.2 |
| They read their CPU clock instead, which makes the kernel check the slice | 8.2 / 17 / 29 | 2.7 / 5.5 / 13 | 0 / 1.8 / 4.3 |
| Loops at nice 5, other bulk threads at 10 | 7.2 / 12 / 28 | 2.2 / 3.5 / 5.1 | 0.4 / 3.3 / 6.4 |
| That, and the CPU clock | 7.0 / 13 / 27 | 2.3 / 4.2 / 6.6 | 0.3 / 2.7 / 5.5 |
| That, and gateways may preempt | 6.7 / 12 / 32 | 2.2 / 3.8 / 5.7 | 0.1 / 1.5 / 3.4 |
| Server loops pinned, 20 simulator loops on 15 CPUs | 4.6 / 12 / 43 | 1.7 / 2.9 / 4.9 | 0 / 1.7 / 4.2 |
| That, and the CPU clock | 4.3 / 11 / 82 | 1.5 / 2.6 / 4.6 | 0 / 1.7 / 3.7 |

Yielding shortens the wait for gateways, and weights shorten the commit, so both are used. A later run, at nice 9, took
each away from the combination, whose acknowledgement was 6.7 / 12.3 / 21. Without yielding it was 7.5 / 13.7 / 24, and
without weights 7.8 / 14.3 / 22. Pinning has the best median and the worst tail, because the simulators cannot borrow
a CPU. It was removed.

- Weights change only in processes without a critical thread. A thread or child process inherits its creator's nice
  value and cannot lower it again.
- The earlier wrong guess about priorities still holds beside foreign load: a busy process at nice 0 in the same
  control group takes most of a gateway's CPU.
- Both had a cost when CPUs are short. [overload.md](overload.md) limits the yield, and compares weights on a small machine.
