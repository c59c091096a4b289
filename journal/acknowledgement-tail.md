# The tail of acknowledgements

## Method

At 180,000 connections, `emergency` missed both p99 targets, although a model met them. A temporary trace recorded each setpoint's cause, window and answer.
Each slow acknowledgement was then matched with the setpoints that were in flight. Rows are one run of 40 s with seed 51, on one 32-core machine.

| Version | Acknowledgement p99, ms | Delivery p99, ms | Cores withheld |
|---|---|---|---|
| `16878a6` | 134 | 755 | 0.8 |
| Continuations are not held | 96 | 564 | 2.4 |
| Instead, the first split starts every preferred link | 121 | 729 | 1.0 |
| Both, without overtaking or the limiter | 96 | 491 | 0.4 |
| **Both, without overtaking, and a lone late status is tolerated** | 74 | 457 | 0.4 |

## Causes

- **Each new highest level started long links:** 6,667 setpoints with the longest window in 35 s. The first split now starts all preferred links, and not 16% more than the level.
- **One lost status stopped a battery.** About ten batteries a second were avoided, and the next instruction sent each a stop, often over a long link. Such outliers
  grow with the fleet. A battery must now miss a second status, unless over 1/32 of its gateway's batteries in the region are late. Stops with windows of 90 ms or more fell from 382 to 14.
- **Wrong guess:** that the first cause explained the tail. One setpoint decides the barrier, so removing one source of outliers gained little.

## What remains

The first burst starts about 150,000 batteries. The machine carried about 250,000 setpoints a second, up to 40% expired, and a long link needs about 0.3 s for
each resend. So setpoints were in flight for 1.6 s, and the next two bursts had 10 of the 37 acknowledgements over 50 ms, and all those over 100 ms. The other 27 took 50 to 94 ms:
load raised a sixth of the short links' windows above 60 ms. In `stress` with seed 42 (p99 112 ms, before the last change), 58 of the 76 over 40 ms were in three bursts that followed another within about 0.5 s.
Whether 50 ms is reachable with simulators on their own CPUs is not known.

## Behind hubs

| 100 splits of 50,000 batteries in `DispatchStateBenchmark`, on a busy machine | Minimum; median, ms |
|---|---|
| Five passes over all offsets | 58; 84 |
| Sums by class, and single offsets at a golden-ratio stride | 62; 132 |
| **Sums by class, a bitmap of each link class with words at that stride, and encoding by blocks** | 43; 45 |

At 2,000,000 batteries the split fell from 1.3 ms an instruction to about 0.7, and is 18% of the leader thread's samples. The rest of that profile is flat.
**The acknowledgement's median did not improve:** 18 ms, against 9 under pro rata. So the split was not its main cause. The compilers used half as much time as that thread.
Two runs with a profiler attached had commit stalls of 0.9 and 1.2 s, which were not traced.

## The floor with reversals and irregular bursts

`DeliveryBenchmark` ran 7,200 connections for 100 s with reversals, in simulated time, so no task took any. Irregular bursts have 10 to 60 instructions in 20 to
400 ms, at independent times. Each cell is the p99 in ms of acknowledgements and of delivery, for one seed. Plain `stress` had 3 and 180.

| Variant | Irregular, skew 1 | The same at utilization 0.6 | Irregular at 0.8 | Poisson at 0.6 |
|---|---|---|---|---|
| **Unchanged** | 88, 231 | 105, 238 | 180, 266 | 97, 170 |
| A first attempt's window has 1.5 times the excess, not 2.5 | 79, 233 | 95, 243 | 173, 283 | 89, 183 |
| The hold lasts up to 300 ms | 77, 279 | 100, 313 | 168, 340 | 97, 170 |
| Windows over 86 ms also wait for four mean gaps | 87, 232 | 105, 240 | 180, 267 | 94, 254 |
| Six gaps, and up to 400 ms | 72, 331 | 92, 365 | 118, 406 | 96, 449 |

In the first two traces, the slowest 1.5% each waited for one setpoint among dozens or hundreds, sent up to 34 ms earlier, and none for a resend. Nearly all waited for its
whole window, because with 1.3% of packets late some answer always is. Their floor, the rest of the longest round trip in flight, was mostly 45 to 85 ms, about 40 ms less.

Nothing was adopted. A longer hold costs delivery 2 to 15 ms for each millisecond that it gains. The shorter window gains about 9 ms, but only because this model
leaves the margin of 12 ms unused, and a loaded gateway uses it. So up to a utilization of 0.6 the protocol allows the target of 110 ms, with little to spare, and the rest of a
real run's p99 is the gateways' queueing. At 0.8 the split needs links whose window exceeds the target.

A temporary model gave each socket read and write a simulated cost. With reports alone taking a quarter of the thread, the first two traces had 90, 249 and 114, 392. Near saturation, its
results depended on how it interleaved reads and writes, so it could not rank policies there.

## A regression that was noise

Three runs of `stress` had shown a p99 of 101, 39 and 66 ms at `a5ad6ef9`, and 130, 115 and 113 at `6ba4079c`. Alternating runs on an idle machine did not repeat that. The second build had a trace of each setpoint.

| Seed | Acknowledgement p99 | Delivery p99 | Gateway cores | Setpoints that were not applied |
|---|---|---|---|---|
| 401, old → new | 156 → 165 | 670 → 1,164 | 6.3 → 6.4 | 13% → 13% |
| 402 | 129 → 65 | 536 → 327 | 6.1 → 6.3 | 11% → 7% |

The same build and seed thus differ threefold between runs. One effect was new: 0.1 to 0.2 cores of handshakes, by batteries that returned to their preferred gateway.
**Wrong guess:** that those were failovers after late PUBACKs.

In the worse run, all sampled acknowledgements of the slowest 3% were in two bursts, 2.2 to 2.5 s into the workload. Input waited up to 1.3 s, and 62% of those seconds' setpoints expired.

| The setpoint that held the barrier | Least round trip | Window | Window without load | Floor | Acknowledgement |
|---|---|---|---|---|---|
| Seed 401 | 63 | 180 | About 115 | 99 | 194 |
| | 79 | 157 | About 140 | 118 | 184 |
| | 44 | 146 | About 85 | 94 | 152 |
| Seed 402 | 62 | 148 | About 115 | 98 | 149 |
| | 127 | 213 | 213 | 117 | 116 |

The floor is from the longest link in flight, which is often another one. So load had lengthened the windows, and had also [caused probes](bugs/probe-storm.md).

## Queueing is no jitter

A burst's queue delays all links, and each link's estimate took that for its own jitter, for its next 16 answers. `QueueDelay` measures the common part as the least excess among 16 connections' answers.

`DeliveryBenchmark` ran 7,200 connections for 120 s, with one seed for each trace. Under *light* load, `--packet-us` and `--shared-queue-us` are 26, which is a real gateway's cost at half of its connections. Under *heavy* load
they are 36 and 44. Cells are the acknowledgements' p99; the mean and the mean floor of their slowest 1%; and delivery's p99.

| Trace | Light, before | Light, after | Heavy, before | Heavy, after |
|---|---|---|---|---|
| `stress` | 3; 8, 2; 203 | 3; 7, 2; 210 | 5; 10, 2; 256 | 5; 11, 3; 276 |
| Irregular bursts, skew 1 | 86; 97, 48; 239 | 80; 88, 51; 239 | 132; 139, 66; 285 | 96; 104, 51; 289 |
| The same at utilization 0.6 | 126; 137, 70; 283 | 124; 134, 74; 285 | 213; 215, 110; 453 | 147; 156, 64; 523 |
| Poisson | 79; 89, 46; 164 | 78; 88, 47; 168 | 101; 115, 47; 343 | 90; 108, 38; 239 |
| `emergency` | 34; 55, 22; 300 | 30; 50, 21; 294 | 138; 163, 57; 484 | 68; 94, 27; 474 |
| 140 regions, 6,000 a minute | 13; 35, 12; 227 | 9; 30, 10; 234 | 55; 84, 21; 309 | 37; 58, 18; 314 |

These variants ran the third trace under heavy load. All have the fix of the probes.

| Variant | Acknowledgement p99 | Delivery p99 | Expired |
|---|---|---|---|
| The estimates leave the queue out, and short links share the longest one's deadline (`f2ee6bdd`) | 214 | 725 | 37% |
| Also, resends add the present queue | 210 | 597 | 30% |
| Instead, the estimates leave out only 60% | 206 | 436 | 2.4% |
| Instead, all setpoints add it (`9ed2ebb8`) | 168 | 405 | 2.0% |
| The same without the shared deadline | 178 | 428 | 4.2% |
| **Also, a rate limit in use returns to the measured rate at a queue** (`81652fde`) | 147 | 523 | 1.6% |

- **Wrong guess:** that a shared deadline is free, because the barrier waits for the latest one anyway. Under light load it cost 8 to 15 ms: the longest link usually answers early, and some short link does not.
- **The last row pays in delivery.** Windows that allow for a queue hide it from `SendLimiter`, which then overshot a fixed bottleneck until half of a fan-out expired.
- **Not kept:** sending nothing while the queue exceeds 12 ms cost delivery 90 to 125 ms, and gained acknowledgements nothing. A jitter allowance of 1.5 instead of 2.5 gained about 10 ms, and doubled the expiries.

**What stands in the way.** Where setpoints are in flight, the slowest 1% take 1.7 to 1.9 times their floor under light load. With 2.6% of round trips late, a fan-out of hundreds always has a missing answer, so the barrier
waits for the longest window, which is about 1.6 round trips and 12 ms. At a utilization of 0.6, the links' round trips alone leave no room for 110 ms. Real processes have run these policies only [together with others](stragglers.md#at-2000000-connections).

**After a site's loss,** delivery's p99 of 3 to 9 s was not traced. A disconnected battery gets nothing until it reconnects, which takes over 4 s.
