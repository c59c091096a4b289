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
