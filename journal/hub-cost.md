# A gateway's cost behind hubs

## Problem

With 2,000,000 batteries behind hubs, gateways took 6 to 7 cores against a target of 3, which is 1.5 µs for a battery-second. `DeliveryBenchmark` explained only 2 of them,
and [its journal](delivery-cost.md) blamed the size of a session.

## Method

The workload is `stress` at 6,000 instructions a minute with 1,000 batteries to a hub. A battery-second has a status, a reading, 0.36 setpoints with their confirmations, and 0.24 continuations.

Profiles are async-profiler's, of real gateways with 150,000 to 250,000 batteries. Changes were ranked by a throwaway variant of `DeliveryBenchmark`, in which encoded MQTT reaches a whole `Gateway` with 180,000 batteries
and a metering shard. Its profile had the shares of a real gateway, less the kernel and TLS. It ran on a busy Xeon machine, with the builds side by side, so **compare only within a column.**

## Result

An idle 32-core EPYC machine ran `19f9d706` and `f46335cc` alternately, with 2,000,000 batteries on 9 gateways, for 40 s. Figures are cores, from each thread's `schedstat`.

| | Before | After |
|---|---|---|
| **Gateways** | **6.96, 6.20, 6.31** | **4.82, 4.28, 4.13** |
| Node threads | 5.52, 5.05, 5.10 | 4.36, 3.88, 3.66 |
| Their kernel time | 0.50, 0.39, 0.42 | 0.42, 0.39, 0.36 |
| G1's card refinement | 0.62, 0.51, 0.51 | Under 0.01 |
| G1's pauses and marking | 0.46, 0.29, 0.34 | 0.10, 0.07, 0.09 |
| C2 | 0.29, 0.29, 0.28 | 0.30, 0.27, 0.32 |

In the third new run, four gateways had [other trap limits](#what-gained-too-little). Only the second was checked to its end: it had no violation, acknowledgements of 17 ms at p50 and 106 at p99,
and a delivery p99 of 308 ms. The host withheld more CPU in the first pair.

| Change, each with those above it | CPU ns for a battery-second, three runs | Bytes allocated |
|---|---|---|
| Before | 1,908, 1,686, 2,038 | 297 |
| The layout (`b993e2ac`) | 1,681, 1,403, 1,724 | 184 |
| Readings are validated and queued in one pass, and a slice orders its regions once (`6394ed00`) | 1,563, 1,364, 1,643 | 160 |
| Frequent binary records are decoded at fixed offsets (`f46335cc`) | 1,468, 1,243, 1,579 | 160 |

The bytes include the simulated sockets' copies. What the gateway still allocates is for uploads, reports, renewals and continuations. The layout has four parts, which were not measured separately:

- **No reference is stored for a report or a setpoint.** G1 spends microseconds on each card that such a store dirties. The stores were a list of each message's enrolments, further attempts that were
  allocated on demand, a growable array that was assigned even when it had not grown, and **an enum field** of `ResponseMonitor`. Unanswered setpoints now share one array of the gateway.
- **Only arrays in a hub's order refer to a session.** The collector copies an object where it first reaches it, which could be from a hash map or a region's column. Now 98% of a hub's sessions lie
  beside their predecessor, and prefetching them for a report no longer gains anything (1,627 ns with it, 1,580 without). It is deleted.
- **Confirmations are prefetched in batches,** because they visit a few scattered sessions.
- **A region's setpoints reuse its columns,** and two loops without branches replace five bitmap operations for each battery and entry.

## What stands in the way

The target is missed: 2.1 µs against 1.5. Nine tenths is the node thread, whose profile at `6394ed00` has no method above 5%:

| Part | Share | ns for each event, at 1.8 µs in all |
|---|---|---|
| A reading: decoding 6, validating and queueing 7, the response monitor and state 12, availability and totals 5 | 30% | 540 |
| A status | 11% | 200 |
| A setpoint or continuation, of which a quarter is the prefetch | 18% | 530 |
| A confirmation | 7% | 350 |
| Taking the leader's columns; reporting to it | 5%; 5% | |
| TLS, the kernel, copies, node links and the event loop | 24% | |

**The limit is instructions, and not memory.** A session has about 790 bytes, and is visited twice in a battery-second, which at 5 GB/s would be 0.3 µs, or 0.6 cores. But:

- **Making each session half as large again cost only 4% to 6%,** with every added cache line used by each status and command (1,491, 1,580, 1,448 → 1,586, 1,673, 1,506 ns). Halving it would gain about as little.
- With 2,016 batteries, whose sessions take 2 MB, reports and commands cost as much for each battery as with 180,000. The simulated leader shares the caches, so this is weaker evidence.
- In a profile by address, the 30 hottest instructions, which are mostly first accesses, have 23% of the samples. The rest is spread over 6,800 addresses.

So columns for a whole session were not built. They would also make each field of a command another miss, because a write reaches only an eighth of a hub's batteries.
Without those stalls the process would take about 1.65 µs, which is still above the target. Going further needs less logic for each event, such as monitoring a battery's response less often than every second,
or fewer setpoints from the split. Both would change the control loop.

### What gained too little

| Option | Measurement |
|---|---|
| Trap limits of 1, or the default, instead of 0, which also forbids implicit null checks | 11% to 21% in the benchmark. In real processes, 5% of the node thread and 2% of the process, because C2 works a third longer. With a connection each, the process took 3% more. A first fan-out would also [discard compiled code](setpoint-pacing.md) |
| With those, the default inlining limits | 5% to 7% more in the benchmark, for [twice the compilation](jvm-tuning.md#collectors-and-inlining) |
| Visiting sessions by ascending address | 1,499 against 1,490 ns |
| Comparing ids by words, and moving the growth of buffers into methods of their own | 1,513, 1,554, 1,401 against 1,491, 1,580, 1,448 ns |

**Wrong guesses:** that a session's size was the lever, and that a single-threaded benchmark would rank changes by their real gain. Nearly two fifths of that gain was in the collector's threads, and the trap limits gained a third of what it predicted.

## The tail of delivery

**Without a fault,** the p99 of 308 ms is mostly the links. In simulated time, where tasks take none, it is 244 ms. The field model delays 1.3% of the packets by 20 ms or more, and a late packet delays those behind it,
so 3.4% of the setpoints expire and are sent again. The other 64 ms are time in the real processes, which was not traced. A burst ends in about one command for each of a gateway's 222,000 batteries, at 0.6 µs each.

[The hold](burst-hold.md) is not the cause. It halves the setpoints:

| Longest hold, ms | Setpoints for a battery-second | Of those, expired | Acknowledgement p99 | Delivery p50; p99 |
|---|---|---|---|---|
| 0 | 0.76 | 12% | 203 | 31; 310 |
| 100 | 0.36 | 5.7% | 58 | 63; 283 |
| 150, or **200** | 0.36 | 3.4% | 36 | 65; 244 |

**After the loss of a site,** a third of the batteries get nothing until their hubs have moved, so the p99 of 5 s was the time to move: 3.25 s of silence, 1 s for a PINGRESP, and then the handshake and the attachments.
The 3.25 s allow for batched PUBACKs, which a hub never gets. Its client now pings after 1.6 s. A hub therefore also leaves a gateway that stalls for 1.6 to 2.6 s, where it took 3.25 to 4.25 s.

One run of each build had 18,000 batteries, 200 to a hub, at 2,000 instructions a minute, with `--event 8000,pause,site,18000` on 4 shared CPUs. Neither had a violation. The new build has other changes too.

| ms | Reconnection p50; p99 | Delivery p99; maximum |
|---|---|---|
| `19f9d706` | 4,238; 4,640 | 2,992; 5,174 |
| With the earlier ping | 2,510; 2,669 | 1,158; 2,170 |
