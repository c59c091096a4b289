# Gateways that lack CPU time

## Problem

[Quiet regions](quiet-regions.md) alone did not lower the typical acknowledgement at 2,000,000 connections: 136 ms against 106, on hosts that withheld more CPU.
**Wrong guess:** that regions would be quiet a few hundred milliseconds after an instruction. Even 0.7 to 1.2 s after a region's last instruction, 48% of the next ones found
a setpoint in flight, and only 14% had no wait.

| Gateways, in the first 40 s | Setpoints that expired | Barriers that they held, of 4,000 |
|---|---|---|
| 3, on one host | 55% to 57% | 1,480 |
| 23 more | 18% to 28% | 1,661 |
| A sample of the rest | 1.3% to 9% | At most 36 each, and mostly 0 to 3 |

Those hosts stopped for tens of milliseconds at a time. A link's estimate ignores such outliers on purpose, so their batteries kept short windows, and splits preferred them.
Their grants were late too briefly to count. Each resend expired as often as the first attempt, which kept most regions active.

## Decision

A gateway reports the share of its answers that come after their link's window. The leader takes one above 15%, and above three times the median, for a straggler. Expiries would not do as the
measure, because a straggler soon gets no setpoints, while its probes go on. The median keeps a burst that loads all gateways from counting.

`DeliveryBenchmark` ran 21,600 connections on six gateways for 60 s, with `--packet-us 30 --shared-queue-us 30 --stragglers 1`. Cells are the p99 in ms of acknowledgements and of delivery, for one seed.

| Variant | 330 regions, 6,000 a minute | Irregular bursts, skew 1 | `emergency` |
|---|---|---|---|
| No rule | 62, 222 | 152, 247 | 88, 257 |
| Its batteries are deprioritized | 63, 231 | 97, 238 | 199, 241 |
| **Also passive, and neither while over 60% of the fleet is held** | 28, 234 | 97, 246 | 88, 257 |

- **A straggler is passive.** Without batteries to change, it still made a region active for each entry until its next report, and the first column did not improve. A passive gateway needs a grant for new
  setpoints too, so the leader can ignore what it has not applied. For all gateways, that would add about 20 ms to each delivery. `models/quiet.pml` covers the start and the end of this state.
- **A busy fleet needs its stragglers.** In `emergency`, the changes fell on the others' longest links, whose windows are worse than a straggler's stalls.
- **Moving its connections** was not tried. That costs handshakes on hosts that may be next to stall.

## At 2,000,000 connections

Each row is the first 40 s of one run of `stress`, on other hosts, which withheld similar amounts of CPU. The last build also has the [changes to windows](acknowledgement-tail.md#queueing-is-no-jitter).

| Build | Barrier of the typical instruction, ms | Of the slowest 1% | No wait, of 4,000 | Most held by one gateway | Acknowledgement p50; p99 |
|---|---|---|---|---|---|
| Without quiet regions | 71 | 240 | 23 | | 105; 275 |
| With them | 97 | 160 | 513 | 555 | 136; 415 |
| With stragglers too | 15 | 145 | 2,283 | 82 | 80; 355 |

**The p99 did not improve on the first run.** In both later ones, the slowest 1% spent 180 to 200 ms in the leader's queue and split, and the last run's typical commit took 39 ms instead of 18.
That was not traced here. The journal had 39 other entries a second against 43, so changes of priority did not multiply them.
