# The sparse, incremental split

## Problem

Pro rata gave every battery a new setpoint for every instruction. The barrier waits for the longest window in flight, so
over links with jitter the acknowledgement p99 was the longest window allowed, 213 ms, plus the commit.

## Method

Policies were compared in a throwaway model: the production replicas, `DispatchClient` and one `GatewayDelivery` in
simulated time, with the benchmark's workloads, link model and inverters. A write costs the gateway's thread 20 µs at
18,000 batteries, or 40 µs at 9,000, and a commit takes 2.5 ms. A run takes about 20 s and is exactly repeatable, which
allowed some 70 runs. It has no TLS, no read cost and no scheduler, so it ranks policies and is optimistic about tails.
Figures from real processes are in `docs/performance.md`.

## What each part gains

Commit 2a25617 has the switches. Each cell is the acknowledgement p99 in ms, the delivery p99, and thousands of setpoints, for 9,000
batteries over 60 s. Every row has the new windows.

| Split | Hold | Continuations | `stress` | `emergency` |
|---|---|---|---|---|
| Pro rata | | | 214, 448, 418 | 214, 414, 515 |
| Pro rata | Yes | | 177, 513, 357 | 210, 475, 422 |
| Sparse | | | 96, 166, 141 | 212, 357, 459 |
| Sparse | Yes | | 4, 236, 85 | 199, 438, 356 |
| Incremental | Yes | | 4, 239, 89 | 195, 437, 362 |
| Incremental | | Yes | 96, 170, 112 | 42, 345, 43 |
| **Incremental** | Yes | Yes | 4, 258, 68 | 35, 415, 35 |

`stress` needs the sparse split and the hold, and `emergency` the incremental split and continuations. The hold costs about 80 ms of delivery.

On `tracking`, with the same control loop and three seeds, the response p50 is 1.24 to 1.30 times pro rata's, and the p99 1.02 to 1.04 times. The error
p99 is 0.7% to 1.0% against 1.4% to 1.9%, with a fifth of the setpoints.

## Decisions

**The link class is journaled, in the availability byte.** Soft state on the leader would cost no entries, but a new leader
would split its first instructions, the slowest ones of all, without it. The class follows the window and not the
least round trip, because the window is what the barrier waits for.

**No sorting.** A split sums the room in each of 15 classes, finds the class in which the change ends, and makes one more
pass. Within that class, batteries are taken at even spacing, as in Bresenham's line algorithm. Taking the first offsets would
put a small level behind one hub. Both passes use masks, since classes are in random order. `DispatchStateBenchmark
2000000 8`, on a machine with a load average of 24: at best 14.0 ms on one thread and 2.3 in parallel, against pro
rata's medians of 5.8 and 1.8. Pro rata needed one lookup a battery, and this needs the present setpoint too.

**Base load on long links.** Plain incremental splitting fills from the shortest link up, so in an emergency the
idle batteries are the longest links, and every new highest level must start some. When a split at 75% or more has to
reach past the shortest quarter anyway, it now starts a further 16% of capacity and stops as much on the shortest links.
Acknowledgement p99 in ms, two seeds, 60 s:

| Workload | Without | With |
|---|---|---|
| `emergency` | 54, 69 | 34, 35 |
| `emergency`, Poisson | 105, 61 | 41, 36 |
| `stress` at utilization 0.8, when the rule began at 50% | 65, 60 | 78, 84 |

The guess that it would help from 50% was wrong: with reversals, every battery that is started must soon be stopped.

**A profile is chosen at its peak and scaled.** Splitting each point incrementally would run the shortest links at full
power throughout, and capacity assumes that each battery's energy is in proportion to the profile's. Running batteries at
exactly their capacity also exposed that the profile's duration was rounded down by up to 7 ms; it is now rounded up.

**Readings prove idleness.** A new session must not get a 0 W setpoint with the longest window, or a gateway failure
undoes the gain for as long as batteries reconnect. The options were a bitmap of recent non-zero setpoints from the leader,
which a new leader lacks; waiting out a whole lease, which sends stops for 15 s; and the `instruction_index` that every
released battery already puts in each reading. The last needs no new state, and also catches a battery that a second gateway
started. It delays the stop of a reconnected battery by up to a second.

**Long links go first.** They take longest, and the barrier ends with them. At first they went first after every
instruction, and behind a bottleneck 20 long links then took 70% of the capacity from 190 short ones. They now go first once in each pass.

## Wear and capacity

`WearBenchmark` runs a week of 16 units' acceptances with 30 minutes of `stress` a day. Rotation pairs running batteries with
idle ones at a random shift, and exchanges a pair whose scores differ by more than one charge level. A score is
throughput less a weight times the charge. Sorting by score was not tried: it would stall the leader for the largest regions.

| Charge weight, share a minute | Worst wear ratio, a cycle a week or more | Worst capacity over pro rata's, p1 |
|---|---|---|
| Pro rata | 1.25 | 1 |
| 0, 1/32 | 1.36 | 0.83 |
| 1, 1/32 | 1.22 | 0.83 |
| 1, 1/16 | 1.09 | 0.83 |
| 1, 1/8 | 1.09 | 0.83 |
| 2, 1/32 | 1.20 | 0.83 |
| 2, 1/16 | 1.12 | 0.83, and 0.9 or more in 11 of 16 regions |
| 4, 1/16 | 1.16 | 0.87 |
| 4, 1/8 | 1.18 | 0.87 |

Rotating faster changed nothing, so the rate was not the limit. Half-hour capacity is concave in charge: it falls only within a quarter of empty
or full. So the score now has an extra weight for those levels. These rows have the later order of batteries within a class:

| Scarce levels at each end, extra weight | Worst wear ratio | Worst capacity |
|---|---|---|
| None | 1.16 | 0.83 |
| 4, 8 | 1.17 | 0.88 |
| 5, 16 | 1.26 | 0.90 |
| **4, 32,** and exchanges from one level's difference | 1.22 | 0.90 |

None of eleven settings met both targets. Capacity is what the operator can instruct, so it was preferred. **The wear target of 1.15 is missed**
in two of the eleven regions with a cycle a week, both lightly used. Pro rata has 1.24 to 1.27.

## Real TCP

One run of `stress --scale 0.04` for 60 s at `00b8a63` replaced the link model by a network. It delayed what the fleet's host sent by 40 to 70 ms and
lost 0.6% of it. The servers had nine hosts, and the operator its own. There was no violation or refusal, and no battery became `slow_link`.

| | p50 | p99 | Maximum, ms |
|---|---|---|---|
| Acknowledgement | 14 | 129 | 185 |
| Commit | 12 | 109 | 141 |
| Delivery | 85 | 173 | 502 |

The barrier adds little, as in the model. **The p99 of 50 ms is not confirmed,** because the commit itself was slow in about six bursts. The replicas
had two cores each, and their hosts withheld 3% to 19% of the CPU time. That is the likely cause, and is not proved.
