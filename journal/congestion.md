# Congestion between a gateway and its batteries

## Problem

With 1,000,000 connections on separate machines, batteries applied only 39% of the setpoints that they received. The
first guess was late grants, because the leader was stalling and a deadline runs from the grant's request.

## Method

A throwaway program ran the production replicas and one gateway's delivery logic in simulated time: 9,000 batteries on
field links, 30 s of `stress`, and 14 us of the gateway's thread for each setpoint. All setpoints passed through one
queue of a fixed rate. The mean load is 8,700 a second. Cells give the share of sent setpoints that were applied, and
the p99 of their delivery in ms.

| Variant | No bottleneck | 40,000 a second | 25,000 | 15,000 | 10,000 |
|---|---|---|---|---|---|
| As it was | 100%, 209 | 88%, 456 | 33%, 2,989 | 16%, 3,854 | 9%, 4,593 |
| The same, with the leader paused for 300 ms of each second | 100%, 284 | | | | |
| An expired setpoint is resent only at the next status | | 89%, 1,229 | 60%, 2,084 | 30%, 3,630 | 11%, 4,254 |
| A rate limit after 25% expire, growing by 1/8 while answers are not delayed | 100%, 211 | 95%, 417 | 88%, 608 | 54%, 2,473 | 47%, 3,316 |
| The same, growing by 1/4 | | 92%, 436 | 79%, 1,177 | 45%, 2,687 | 25%, 3,768 |
| The same, with thresholds of 10% | | 96%, 378 | 90%, 618 | 66%, 2,016 | 57%, 2,094 |
| **Chosen:** 25% and 1/8, and delayed answers hold the limit near the measured rate | 100%, 211 | 96%, 387 | 89%, 604 | 78%, 1,690 | 65%, 1,700 |

**The guess was wrong.** A gateway with an old grant sends nothing, so late grants delay setpoints but hardly expire
them. `LeaderBenchmark` agreed: 0.2% expired while the leader's thread was 75% busy.

**The model collapses as the real run did.** A burst leaves at 70,000 a second, its tail expires in the queue, and each
expiry is resent at once into the same queue. TCP does not help, because each connection has one packet in flight. The
real tunnels' queues were not observed, so the match is in the symptom only.

## Decision

`CongestionControl` has no effect until a quarter of the answers in 100 ms are expiries. Thresholds of 10% did better
in the model, but a busy receiver on a fast network can reach that without any bottleneck.

- The limit starts at 7/8 of the highest answer rate of the last 2 s. The latest rate would let one slow hub throttle
  every other battery.
- Delay never lowers the limit below the measured rate. Mobile links have jitter that looks like queueing.
- The limit is at least the rate of statuses, so a false alarm cannot stretch a fan-out beyond about a second.

The first burst into a new bottleneck still loses its tail, because a round trip is as long as most of the burst.
