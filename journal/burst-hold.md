# Holding setpoints during a burst

The figures are from the model in [sparse-split.md](sparse-split.md), in ms.

## Problem

A setpoint that leaves during a burst is in flight when its region's next instruction arrives. A fixed hold for every link, until
30 ms without an instruction, doubles the delivery time of Poisson arrivals and gains them nothing.

## One rule

A link waits while the instruction rate times its window exceeds a threshold. Short links then leave first, with no second
definition of a burst. The rate is a decaying count of fences, which arrive before their commits. The latest instruction does not
count, so a single one is not held. Acknowledgement p99 and delivery p99:

| Decay, threshold | `stress`, 150 s | `stress`, Poisson | `emergency` |
|---|---|---|---|
| 32 ms, 4 | 62, 238 | 76, 145 | 35, 372 |
| 32 ms, 2 | 43, 244 | 82, 161 | 31, 398 |
| 32 ms, 1 | 19, 244 | 73, 231 | 28, 423 |
| 64 ms, 2 | 58, 234 | 77, 206 | 33, 410 |
| 16 ms, 1 | 21, 237 | 72, 175 | 32, 405 |
| The same, from the third instruction | 48, 237 | 76, 146 | 33, 390 |
| **16 ms, 1, and from the first within 10 s of a burst** | 4, 243 | 72, 175 | 32, 414 |

The tail was at the start of a burst, not at its end: the first instruction's setpoints left before the second arrived. With most
instructions in a few regions (`--region-skew 2`), remembering that bursts occur took the p99 from 75 to 10.

Decay alone released long links 40 to 75 ms after a dense burst. A burst is therefore also over after eight mean gaps.

## Released firmware

Without continuations, every running battery needs a setpoint for each instruction, and in an emergency those are the longest links.
The p99 stays near 200, against a target of 140. Bursts last up to 400 ms, so commit fd10211 held unchanged setpoints for longer:

| Limit | Acknowledgement p99 | Delivery p99 |
|---|---|---|
| 200 | 199, 202 | 426, 456 |
| 300 | 190, 174 | 489, 497 |
| 400 | 187, 185 | 525, 505 |
| 500 | 185, 183 | 548, 507 |

The guess that the limit caused the tail was mostly wrong, and the change was removed. A burst of 10 instructions in 400 ms cannot be
told from independent arrivals. About one instruction in six then follows another for its region within 200 ms, and a link of 150 ms
has the longest window. Only delaying those setpoints by seconds would avoid it.

## What the pacer did besides

The hold replaced postponement, and the sparse split most of the pacer's purpose. Removing the pacer made one existing test collapse:
200 batteries behind a path of 2,000 setpoints a second, with an instruction each 10 ms. Queueing lengthened the measured round trips,
which allowed more setpoints in flight, which lengthened the queue. Three changes fixed it. A link has one setpoint in flight after an
expiry. `SendLimiter` lowers its own limit in each congested interval, and not only its estimate of the path. And the limit grows slowly
near the last congestion, since growth of 1/8 an interval overshot the new, tighter windows: 2,164 expiries in a fan-out of 2,000.
