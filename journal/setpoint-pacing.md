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

The acknowledgement gained and delivery lost. The 25 ms target was still missed; [short windows](#short-windows-on-short-links)
and [thread scheduling](thread-scheduling.md) continue from there.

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

## A queue model of delivery

A throwaway model replayed three 60 s `stress` workloads through one of twelve gateways, with the
production order, 8 ms to commit and a fixed cost for each setpoint. Figures are p99 in ms.

| Cost of a setpoint | Regional | Fleet-wide |
|---|---|---|
| 4 µs, as with 70 gateways | 30, 30, 31 | 120, 92, 108 |
| 15 µs, the kernel alone | 150, 144, 148 | 283, 259, 277 |
| 23 µs, the gateway's thread | 246, 232, 247 | 395, 373, 402 |
| 34 µs | 375, 358, 370 | 547, 543, 563 |

So with twelve gateways even free TLS and Java would miss the regional target threefold. More gateways do
not help on one machine: both ends need about 45 µs a setpoint, or 8 core-seconds for the fleet, and about
24 of the 32 cores are left beside reports and the other nodes. That is 340 ms.

**Wrong guess: the order of sending causes the tail.** At 25 µs:

| Order | Regional | Fleet-wide |
|---|---|---|
| Oldest first, 5 ms later for each region of the instruction, much as in production | 258, 246, 260 | 417, 402, 421 |
| Oldest first | 340, 353, 347 | 344, 337, 346 |
| The first, with small regions preferred | 286, 279, 288 | 407, 390, 409 |

The measured p99 was twice the model's because the gateways waited for the simulators. Each simulator thread
spent a quarter of a burst in a run queue, and one stalled thread stops every gateway through the pacer.
Two changes followed. The pacer tolerates a short delay once instructions have stopped arriving, which was
not measured alone here. And each simulator loop got its own CPU. One run each at full scale, with builds
at idle priority beside it: 24 s of `stress`, then 40 isolated regional and 6 isolated fleet-wide
instructions. Delivery is from a third of the batteries, as p50 / p99.

| | 10 simulators of 2 threads on 15 CPUs | 15 simulators of 1 pinned thread |
|---|---|---|
| Regional, in a burst | 198 / 535 | 182 / 497 |
| Fleet-wide, in a burst | 375 / 684 | 339 / 617 |
| Regional, isolated | 22 / 105 | 22 / 88 |
| Fleet-wide, isolated | 261 / 656 | 252 / 617 |
| Acknowledgement | 7 / 63 | 8 / 42 |
| Simulator loops in 24 s: running, and waiting to run, s | 171, 80 | 165, 22 |
| Slowest delivery of the warm-up, which starts with uncompiled code | 1,415 | 4,703 |

The simulators still limit a burst: a gateway waits for them for roughly a seventh of it. The largest
region has about 25,000 batteries, which take 48 ms at 23 µs even in isolation.

The last row was a danger. A late fan-out flooded the slow simulators, 14,000 setpoints expired at one
gateway, and their resends went ahead of regions that had had no turn. Resends and fan-outs now take
alternate slices. The first burst still took 2.9 s in a smaller run. The suspected cause was deoptimization:
the I/O path is compiled while only reports flow, with traps in place of the branches for setpoints. With
those traps turned off (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) in only half of the processes,
nothing was faster. With them off in all gateways and simulators, as is now the default, one run each on 16
cores of a shared machine (`stress --no-link-delay --scale 0.4 --gateways 5 --duration-s 12`) gave:

| | With traps | Without |
|---|---|---|
| First fleet-wide instruction of the warm-up, p99 / maximum | 1,679 / 2,892 | 514 / 522 |
| Regional delivery p50 / p99 | 188 / 555 | 170 / 435 |
| Fleet-wide delivery | 409 / 643 | 301 / 483 |
| Acknowledgement | 8 / 25 | 6 / 15 |
| Received but not applied | 3.2% | 0.3% |
| A gateway's loop, and its other threads, s | 5.73, 0.7 | 5.95, 0.2 |

A second run without traps, at `492893f` and so with a stricter pacer, gave 1,084 / 1,104, 151 / 509,
303 / 534, 6 / 16 and 1.4% for the first five rows.

## Longer windows on long links

In a simulation with 2,000 batteries on field links behind a shared bottleneck, as expired share and
delivery p99 in ms:

| Margin | 80 µs a setpoint at the bottleneck | 150 µs | 300 µs |
|---|---|---|---|
| 50 ms (kept) | 4%, 280 | 13%, 900 | 36%, over 1,200 |
| Plus the gateway's recent queueing delay | the same | the same | the same |
| Plus twice the least round trip | 1%, 240 | 6%, 500 | 38%, over 1,200 |
| That, only for 30 s after queueing was seen | 4%, 280 | 13%, 900 | 36%, over 1,200 |

Adaptive margins add nothing to each battery's own estimate. The fixed one helps, but a battery that does
not answer then holds the barrier for the whole window, and a run with 30,000 real connections on field
links had under 0.1% expiries anyway. Acknowledgement comes first, so the margin stays.

## Short windows on short links

Once fences and thread classes had shortened the other hops, the tail was the wait for confirmations from a stalled or
slow receiver. So the tight window, which had failed above, was tried again with three differences: it is based on the
least round trip, it applies only while instructions arrive, and the pacer keeps the number of setpoints at risk small.

Each run is `stress --no-link-delay` at full scale with a hop trace, beside builds at idle priority. Variants alternate
every one or two bursts and have 480 to 670 instructions each. Compare only within a run. "Margins" are during a burst
and after it; "tolerance" is the pacer's after a burst.

| Run | Margins | Tolerance | Other change | Acknowledgement p50 / p99 / max | Over 25 ms | Confirmation hop p99 | Regional delivery p99 | Expired |
|---|---|---|---|---|---|---|---|---|
| 1 | 50, 50 | 15 | | 15 / 45 / 65 | 67 | 32 | 549 | 0.3% |
| 1 | 12, 50 | 15 | | 13 / 30 / 40 | 16 | 16 | 598 | 1.0% |
| 1 | 12, 12 | 4 | | 17 / 45 / 58 | 87 | 22 | 789 | 13.7% |
| 1 | 50, 50 | 40 | | 17 / 77 / 134 | 127 | 60 | 626 | 1.6% |
| 2 | 50, 50 | 15 | | 7.9 / 34 / 77 | 26 | 21 | 488 | 0.9% |
| 2 | 12, 50 | 15 | | 8.2 / 29 / 37 | 14 | 16 | 570 | 0.8% |
| 2 | 12, 50 | 15 | Loops yield | 7.7 / 25 / 43 | 8 | 13 | 524 | 0.4% |
| 2 | 12, 50 | 10 | Loops yield | 7.4 / 26 / 40 | 9 | 15 | 427 | 0.6% |
| 2 | 12, 32 | 10 | Loops yield | 6.9 / 21 / 37 | 5 | 12 | 522 | 1.2% |
| 2 | 12, 22 | 8 | Loops yield | 7.7 / 27 / 51 | 9 | 16 | 649 | 2.0% |
| 3 | 50, 50 | 10 | No yield, equal weights | 8.1 / 33 / 52 | 18 | 23 | 520 | 0.0% |
| 3 | 12, 32 | 10 | Yield and weights | 6.7 / 21 / 41 | 4 | 13 | 525 | 1.5% |
| 3 | 12, 32 | 10 | **Chosen:** also markers count for 50 ms, and a resend's margin is 45 | 6.6 / 19 / 23 | 0 | 12 | 442 | 0.8% |
| 3 | 12, 32 | 10 | That, and two overdue slices in a burst instead of three | 6.5 / 21 / 28 | 2 | 12 | 642 | 0.8% |

- **Less pacing does not speed up delivery.** A tolerance of 40 ms made everything worse, because the machine has no
  spare CPU in a burst: the gateways' pauses are what lets the simulators catch up.
- **The pacer had a blind spot.** Between runs 2 and 3, a run on a busier machine had confirmation waits of 116 and
  127 ms, one of them without any long stall. A simulator thread gets a tenth of a gateway's slices, so one every 7 ms,
  and a marker counted for 20 ms. One slow receiver thus rarely had three markers, however long its queue was. The
  longer time now applies once a later marker is answered, so that it does not slow a fan-out to links that all stall.
- **The price.** A short link whose round trip jumps to 60 ms gets its setpoint one round trip later than before. When
  all links do, the margin [now rises after the first unanswered slice](overload.md#short-windows-when-every-link-stalls).

## Pacing long links

On separate hosts, 12% to 26% of the setpoints had expired, and delivery took over a second. A trace of four 8-core hosts,
each with three gateways and three simulators of 15,000 connections on field links, showed why. A simulator with one
thread is 85% to 97% busy in a fan-out, as busy as its gateway, so its queue outgrows the window. Long links were not
paced, and the resends then took a third of both ends' time. With two threads, each was 58% busy and 1% expired.

That is a fault of the set-up, but any slow hub or tunnel does the same. Three variants rotated every 32 s on each host,
with single-threaded simulators. Cells are one gateway of each host.

| A long link's marker is due after | Expired | Time for each setpoint in a fan-out, µs | Gateway thread, cores |
|---|---|---|---|
| Never | 35%, 30%, 23%, 16% | 62, 45, 43, 39 | 0.89, 0.82, 0.70, 0.72 |
| The smoothed round trip and twice its deviation | 31%, 9%, 2%, 8% | 62, 43, 38, 36 | 0.84, 0.69, 0.71, 0.62 |
| **The least round trip and a fixed tolerance** (chosen) | 1.7%, 0.3%, 0.6%, 1.1% | 45, 35, 34, 33 | 0.74, 0.68, 0.67, 0.69 |

The smoothed variant was meant to tolerate mobile jitter. It fails as the smoothed window did: the estimate learns the
queue. The chosen one would take jitter for a queue, so it is on only for ten minutes after one in 16 answers of an
interval were expiries. The first burst into a bottleneck therefore still loses its tail. The simulated links have no
jitter, so the cost of a false alarm was not measured; the doubling of the limit bounds it.

A setpoint costs 32 to 39 µs on those hosts even without expiries, against 23 µs on the single machine, so one pass over
15,000 connections takes 480 to 590 ms there.

## Confirmations in the next report

A confirmation is half of a setpoint's packets, and the barrier can do without it, because a deadline also ends the wait. In the
prototype `64052c2`, a flag lets the battery send an `applied` confirmation with its next report. Expiries, and one marker in each
slice, are still answered at once. Two runs with 180,000 connections gave each variant the same instructions in rotation, 960 without
link delay and 1,120 with it. One burst in four began 300 to 800 ms after another, more often than in `stress`. The first run's host
withheld 415 CPU-seconds. Delivery includes the link.

| Links | Deferred | Acknowledgement p50 / p90 / p99 | Regional delivery p50 / p99 | Fleet-wide |
|---|---|---|---|---|
| None | **Never** (kept) | 5.7 / 10 / 72 | 177 / 519 | 344 / 777 |
| None | Between bursts | 5.7 / 11 / 34 | 153 / 447 | 274 / 600 |
| None | That, with a margin of 20 ms | 5.5 / 10 / 62 | 146 / 396 | 271 / 636 |
| None | Always | 5.6 / 17 / 105 | 127 / 453 | 268 / 638 |
| Field | **Never** | 6.6 / 116 / 164 | 220 / 493 | 401 / 799 |
| Field | Between bursts | 6.6 / 126 / 188 | 220 / 440 | 331 / 572 |

**Wrong guess:** that half of the packets would halve the time. The gateway's `send` is three quarters of its kernel cost, and TCP then
sends a delayed acknowledgement instead. Regional p99 gains 11% to 24% and fleet-wide 18% to 28%, so both targets would still be
missed. Against that, the acknowledgement's p99 on field links rises by 24 ms, a failed gateway leaves up to a second more of setpoints
`unconfirmed`, and every battery's firmware needs another rule. Acknowledgement comes first, so it was not adopted.

## Tighter windows and longer markers

One run of 360 s on an idle machine rotated four variants over those instructions, 2,880 each. Each row adds to the one above. None gained.

| Variant | Acknowledgement p99 / maximum | Delivery p99: regional, fleet-wide |
|---|---|---|
| **Unchanged** (kept) | 16.1 / 30 | 350, 461 |
| A window doubles only from the third expiry | 16.1 / 43 | 396, 547 |
| An overtaken marker counts for 150 ms | 15.4 / 34 | 360, 477 |
| Margins of 21 and 30 ms between bursts, and a tolerance of 6 | 15.4 / 48 | 439, 476 |

Regional delivery there is at the [340 ms](#a-queue-model-of-delivery) that both ends need on 32 cores.

## Delivery behind hubs

With 2,000,000 batteries, a burst addresses about 3.3 million setpoints in 100 ms. Ten gateway threads used 5.1 cores for about 5 million
setpoints and 2 million readings a second, so about 0.7 µs for each. A gateway's 200,000 batteries thus take 140 ms, and the measured p99
is 160 to 170 ms regional and about 195 fleet-wide. The regional target needs about four times the gateway threads, which with the
simulators is more than the machine's 32 cores.
