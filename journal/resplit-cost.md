# The cost of splits and re-splits on the leader's thread

## Problem

With 2,000,000 batteries in 330 regions, a profile of `LeaderBenchmark` had the node thread 51% busy after delivery accounting had left it. Planning re-splits took a quarter of that, although
it journaled almost none. Every tick visited every region, and every check decoded the region's setpoints twice. A check follows any change of availability, so each region had four a second.

## What each change gains

The figures are ms a second of the node thread, from one profile each at 6,000 instructions a minute, on a shared machine.

| Change | Before | After | Notes |
|---|---|---|---|
| A check reads each column once, and then only the batteries that changed or did not fit | 90 | 8 | `SetpointFit`. It uses the splitter's own arrays, and decodes only another leader's |
| Regions are visited when an entry changes them, at the bounds of their spans, and otherwise every 100 ms | 39 | 9 | `RegionAgenda`. It includes arrays in place of trees by region, and one admission check for each task |
| A delivery record stops reading at the first setpoint with power | 4 | Under 2 | |
| Sums of arrays are loops | 5 | 0 | A stream's call sites are megamorphic in the whole product, though not in a benchmark of one class |
| A change of availability reads the rating instead of five columns by class | 24 | 22 | Within the noise. It remains about 300 ns, nearly all cache misses |

| Change, with `DispatchStateBenchmark 2000000 8 330` or its fleet | Before, ms | After, ms |
|---|---|---|
| 100 regional splits, by words of 64 batteries instead of a branch for each; medians of two alternating runs | 8.9, 12.3 | 7.3, 8.6 |
| The same with homes, which need several drafts | 20.5, 28.0 | 13.6, 17.2 |
| A rotation of 50,000 batteries in the order for bookings, with homes: one plan for all drafts, and classes only for partial setpoints; CPU time | 19 | 11 to 13 |
| A new leader's first fleet-wide split, with `SplitWarmUp`; CPU time of the calling thread on 4 cores, three alternating runs | 39, 51, 90 | 14, 25, 19 |
| The same with homes | 53, 109, 75 | 39, 21, 38 |

The warm-up takes 0.8 s more. The simulated cluster's 600 instructions on equal batteries had left the loops in profiling code, whose counters the parallel loop's threads also share.

## Decisions

**Time slices count drafts.** A re-split with homes makes up to four drafts, and one in the order for bookings costs three times as much, so a count of batteries allowed tasks of 80 ms.
A slice now takes about 3 ms, and the next follows after 2 ms instead of in the next tick. One region is never divided, so a task can still exceed 10 ms in a region of 50,000 batteries with homes and bookings.

**A fleet-wide split stays one task.** It takes 35 ms of CPU time in the parallel loop. On a worker it would need a copy of the classes, which costs about as much, and later instructions would wait for it anyway, to keep their order.

**Availability is applied on the node thread alone.** Regions are independent, but the gain is 2% of the thread, and on a busy host the thread would wait for a preempted helper in every entry.

**A check's result is not cached across changes of charge level.** Most such changes leave the capacity for 10 s as it was, but in a fault every region has others, and that is when the time matters.

**An acknowledgement names only its own regions.** Each one carried the ids of all 330, and building and encoding them took about 8 ms a second. The gain was not measured again.

## The return of a site

An earlier run of the whole product, with 2,000,000 batteries behind hubs, refused every instruction for 20 s after a site returned. That run was not repeated, so its cause is inferred, from two smaller ones
after these changes: `bench --workload stress --regions 330 --batteries-per-connection 1000 --instructions-per-minute 6000 --household-model field`, with the leader's site paused for 52 s, on 16 cores of a busy machine.
Both were stopped before the history checks.

| Batteries | Refused, of 9,520 | Longest acknowledgement | Node thread | After the return |
|---|---|---|---|---|
| 400,000 | 0 | 397 ms | 29% to 31% | CPU use doubled for 8 s, from 6 cores to 12, in dispatch replicas, gateways and metering. A stall of 69 ms caused an election. Changes of availability rose from 6,000 a second to 62,000 |
| 1,000,000, short of CPU from the start | 371, all for capacity | 1,654 ms | 30% | Up to 170,000 changes a second. Most batteries were deprioritized for 20 s, and then 89% were journaled offline at once |

So on one machine, the returning processes' catch-up takes CPU time from the live gateways. Their batteries change link class, are deprioritized, and finally count as offline. Each such change used to cost an unbounded entry
and two passes over the region's setpoints, on a thread that was already 80% busy, which fits that run's profile. The thread now keeps its margin, but starved gateways still lose their capacity.
