# Pacing setpoints

**Problem.** The target is an acknowledgement p99 of 25 ms with 180,000 connections and no link delay.
The first full run had 72 ms.

**Method.** A temporary patch timestamped every hop, and switched between variants every 6 s within one
run, so variants alternate at least three times on the same processes. All runs are `stress` with TLS
and 180,000 connections on one otherwise idle 32-core virtual machine, which also runs the simulators.
A variant has 570 to 820 instructions, so its p99 is uncertain by about 10 ms. Figures are
p50 / p90 / p99 in ms.

## Where the time went

| Hop | First run | Run 2, first variant |
|---|---|---|
| The client submits late | 0 / 2 / 7 | 0 / 2 / 5 |
| Client to api node | 2 / 4 / 8 | 1 / 3 / 7 |
| Api node to leader | 1 / 5 / 9 | 1 / 4 / 9 |
| Split | 0 / 1 / 8 | 0 / 1 / 5 |
| Commit | 5 / 10 / 16 | 4 / 8 / 18 |
| The slowest gateway reads the update | 10 / 20 / 40 | 7 / 13 / 27 |
| Older setpoints are confirmed | 1 / 10 / 36 | 1 / 9 / 30 |
| Leader to client | 3 / 8 / 11 | 3 / 6 / 9 |

## Options

"Margin" is what a battery's window adds to its round trip. "Slice" is the socket writes between two
polls. "Limit" is a plain cap on a gateway's setpoints in flight. Expiries are from a sample of one
battery in 251.

| Run | Margin | Slice | Limit | Acknowledgement | Delivery | Expired |
|---|---|---|---|---|---|---|
| 1 | 250 | 96 | none | 29 / 48 / 74 | 264 / 524 / 768 | 0% |
| 1 | 15 | 96 | none | 29 / 49 / 65 | 299 / 585 / 793 | 1.8% |
| 1 | 5 | 96 | none | 28 / 43 / 72 | 280 / 542 / 709 | 3.7% |
| 2 | 15 | 96 | none | 22 / 38 / 68 | 205 / 391 / 529 | 5.6% |
| 2 | 15 | 96 | 192 | 21 / 38 / 55 | 216 / 453 / 614 | 0.6% |
| 2 | 15 | 24 | 64 | 18 / 36 / 59 | 251 / 477 / 788 | 0.3% |
| 2 | 15, on twice the least round trip | 24 | 64 | 18 / 31 / 50 | 285 / 557 / 825 | 1.5% |
| 2 | 100 | 24 | 64 | 15 / 30 / 46 | 226 / 428 / 638 | 0% |

Run 2 has a faster socket path and coalesced wake-ups, so compare only within a run.

**Wrong guess: a tight window bounds the barrier.** It should cap the wait at 15 ms whatever the receiver
does. In fact a receiver's queue inflates the round-trip estimate, and an expired setpoint is resent with
twice the window into the same queue. Alone it gained nothing, and with a slower simulator up to 22% of
setpoints expired. The margin is now 50 ms. The per-battery window remains for batteries that never
answer, which would otherwise cost a whole delivery window.

**What helps is not building the queue.** The limit alone cut expiries ninefold and the p99 by 13 ms.
A plain limit would throttle hubs and long links, so `FanOutPacer` counts overdue slices instead, and
only on links of up to 5 ms.

## Result against the baseline

Three alternating runs of 30 s, baseline `f4563b8` against `bb997bb`. The latter has the pacer, slices of 24
and the 50 ms margin, but also unrelated changes, such as earlier compilation on api nodes.

| | Baseline | `bb997bb` |
|---|---|---|
| Acknowledgement p50 | 26, 26, 29 | 15, 15, 16 |
| Acknowledgement p99 | 72, 70, 89 | 68, 41, 47 |
| Regional delivery p99 | 468, 439, 552 | 723, 562, 648 |
| Received but not applied | 2.3%, 2.9%, 2.9% | 0.5%, 0.1%, 0.2% |

The acknowledgement gains and delivery loses. The 25 ms target is missed.

**One setpoint in flight, or one for each 20 ms of round trip?** With 3,600 batteries on field links, on a
shared machine, the difference was within the noise: delivery 51 / 96 / 152 against 54 / 102 / 206, and the
barrier 5 / 146 / 178 against 7 / 151 / 187. Several are allowed, because with one a setpoint can wait a whole
round trip for its predecessor's confirmation.

## The roofline

A burst addresses about 300,000 setpoints in 100 ms. About 180,000 are sent, because superseded ones are
skipped. The kernel alone takes 14 us on each side for a setpoint and its confirmation, so each of ten
gateway threads needs at least 250 ms for a burst. Delivery within 50 ms would need five times the gateway
cores, and as many again for the simulators. During those 250 ms, twenty or more threads are busy, and
others queue for a core: the dispatch node threads spent 0.56 s waiting to run for each 0.57 s that they
ran. That is why every hop above has a tail of 5 ms or more.

## Cache misses

A throwaway benchmark put 200,000 batteries on one gateway, attached in random order, with no sockets, on
a shared machine. Feeding and sending took 400 ns for each setpoint, mostly in loads of the battery's
state. Reading 32 sessions ahead in a short loop, so that the misses overlap, gave 200 to 245 ns.
A confirmation takes about 240 ns when its state has left the cache. Before that change, the parallel
collector with huge pages gave 150 ns and 80 ns against ZGC's 400 and 240, but it pauses the gateway.
Columns in send order should do better still, and were not built: they need compaction as batteries move.
