# Bugs found by running real processes under load

Runs used `rubicell bench` on a shared 32-core machine, often at a load average of 30 to 70. That noise
spoiled latencies, but it found the one bug that lost data.

## In the product

| Bug | How it was found | Fix |
|---|---|---|
| **Valid readings were refused, and batteries deleted them.** A grant that waited in a busy gateway set its journal time back. Current readings then looked like future ones, and the late `time` record made a battery put more than a second's energy into one reading, which exceeded its rating. | A full reconnect storm on the overloaded machine: 327 refusals on three gateways. Then 46 `P5_READING_NOT_ACCEPTED` in a rolling restart of 18,000 batteries. P3 alone passes here, because a refused reading is never acknowledged; the checker also requires that valid readings be accepted. The simulation had no pause long enough, and has one now. | Gateways ignore late grants. Batteries step their clock back by at most 75 ms. |
| Cold code on the leader's thread caused elections: 16 terms without a fault. | The first end-to-end run, with 900 batteries. | A keepalive from another thread, and warm-up on every replica. |
| Killing one of two gateways made a feasible instruction `insufficient_capacity`. | `random-faults`: 1 of 15,360 instructions. | A silent gateway's batteries stay available for 6 s. |
| Batteries on borderline links followed a superseded setpoint for 13.6 s while connected. | `hold_overrun_ms` was far above the longest fault. | A renewal, which needs no deadline, can end a lease. |
| Some batteries stayed on a partitioned gateway for all 22 s, because its probes counted as responses. | Live `reading_ack_ms.p99` of 21.5 s. | No probes without a grant. |
| Short of CPU, batteries timed out after 6 s, repeated the TLS handshake and timed out again. 180,000 took 180 s to connect. | Over two accepted connections for each battery. | The timeout doubles after each failure. |
| Paho Python 1.6 hides the PUBACK reason code, so a stock client would take 0x97 for success and delete uncommitted readings. | Writing the example battery from the protocol page alone. | The gateway disconnects such a client instead. |

## In the benchmark

| Bug | How it was found |
|---|---|
| The checker read dispatch entries from corrections' bundles, which omit them, and reported every later instruction as lost. | The first run with a correction. |
| `--plaintext` reached the report but not the cluster, so runs labelled plaintext used TLS. | Reading the code while measuring the cost of TLS. A test now opens the cluster's configuration. |
| A simulated hub that ticked between `time` and `attached` created a reading for every second since 1970. | The first run with both hubs and link delay ran out of memory. |
| Profiles that start at 0 W counted as not dispatched, and escaped the lease check. | `slow_link_percent` was 36 in a replay of real acceptances with no slow link. |

## Rolling restart of gateways

Restarting two gateways in turn under 18,000 batteries caused 105 `insufficient_capacity` refusals. The first
guess was that the benchmark stopped the second gateway too early. It now waits until 99% of the fleet is
connected, and the same seed gave 133 refusals, so the guess was wrong. All fell in the 6 s after the second
gateway stopped: batteries do not move back to a restarted gateway, so that one held the whole fleet.

A gateway now spreads its disconnections over 6 s. [long-runs.md](long-runs.md) has the runs since then.

## A region waited over 3 s for setpoints when the host had no idle CPU

Two runs of one workload had 180,000 TLS batteries on field links and 11 faults in 140 s. A test suite shared
the machine. Both failed `P1_UNSENT`, and no other check.

| Run | `P1_UNSENT` | Accepted | Readings, all counted | Slowest acknowledgement |
|---|---:|---:|---:|---:|
| 1 | 2 | 4,678 of 4,680 | 53,553,630 | 952 ms |
| 2 | 1 | 4,680 of 4,680 | 33,826,636 | 1,073 ms |

Run 2 also sampled idle CPU, to separate starvation from a collapse that sustains itself:

| Offset | Idle CPU | Setpoints received a second | Not applied | Slowest acknowledgement of each fault |
|---|---:|---:|---:|---:|
| 0 to 52 s, with the violation | 0 to 1% | 6,000 to 23,000 | 20 to 76% | 566 to 1,073 ms |
| 56 to 140 s | 12 to 38% | 65,000 to 163,000 | under 9%, but 30% after a gateway was killed | 251 to 339 ms |

Delivery recovers by itself when CPU returns. Why one region gets nothing at all is not established. Fan-out
pacing is not the cause, because it applies only to round trips of at most 5 ms. One candidate is that a region
superseded during its fan-out kept its old priority and starved the others. The check's 3 s limit is unchanged.

That candidate is fixed in `a5f95ac`. Two full-scale `random-faults` runs followed, with new seeds. One, on an idle
machine, had no violation or refusal. In the other, 60 busy loops left no idle CPU for 55 s of 70. It had no violation
either, but refused 608 of 2,360 instructions for capacity, and its slowest answer took 727 ms. One run without the
failure does not confirm the cause.
