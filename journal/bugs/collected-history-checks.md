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

A gateway now spreads its disconnections over 6 s. [long-runs.md](../long-runs.md) has the runs since then.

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

## An independent check of the speed work

A model that had written none of the code compared the design's promises with the checker, read the changes to the
protocols, transport, clients, replay and existing tests since `2ce7194`, and ran workload directories of its own.
Unlike the generator's, they have a different rating for every battery, Poisson arrivals, durations from 1 s and
1 to 300 regions. Every node fault falls inside a burst.

| Finding | How it was found | Outcome |
|---|---|---|
| **A battery stayed offline permanently.** A full or stopping gateway closes a connection at once. If that preceded the client's `SslHandler`, the handshake neither failed nor timed out, so the client never tried again. | The first rolling restart of 180,000 batteries: 227 readings of one battery were never acknowledged. Against a server that only closes, 59 of 1,980 attempts never completed. | Fixed: 0 of 3,000. |
| A connection that closed at the start of a move blocked every later move to the preferred gateway. | Reading the same code. | Fixed. |
| **The verifier could run the previous release's classes.** JDK 25.0.3 uses an AOT cache even after a jar has changed. The launcher compared modification times, which a reproducible release fixes. | A one-class program printed its old output after its jar was replaced. | The launcher compares status change times. |
| A connected battery followed a superseded setpoint for 14 s, because the newer instruction ended during a 2 s gateway pause. | `hold_overrun_ms`, with instructions of 1 s. | The gateway ends that lease. It cannot for a battery that has reconnected, because a status names no setpoint. |
| A connection uploaded at most 2,000 backlog readings in a round trip. Hubs of 4,000 batteries took 152 s for 400 s of backlog. | `backlog_drain_s`, with large hubs on links of up to 140 ms. | A hub's credit grows with its size; see [reconnect-storm.md](../reconnect-storm.md). |
| The checker passed a setpoint beyond a battery's rating, and a final refusal without an entry. | Comparing it with the design. | Both are violations now. |

### Checks and measures that changed

| Change | Verdict |
|---|---|
| The barrier wait is counted from the commit | `commit_ms` is still an upper bound, but is lower after a failover for the same behaviour. Do not compare it across `e52b6c1`. |
| Simulated batteries validate each gateway certificate once, and their certificates are issued faster | The gateway still does a full handshake. Connection and drain times include the simulator's gain. |
| Most system tests run with C1 only | `DemoTest` and `FaultsUnderLoadTest` keep the default options. |
| `OperatorApiTest` polls for 120 s instead of 60 s | No assertion changed. |
| `MosquittoTest` was removed | `OperatorApiTest` has its assertions. |
| The metric names test needs Prometheus | Stricter where it runs. CI fails on a skipped test. |
| The simulation allows `after_retirement` refusals | Only after the journaled retirement. Retired batteries must now drain too, which is stricter. |
| The conformance suite lets one credit cover several messages | It follows the protocol, and still bounds their sum. |

### Runs

Each row is one run with TLS on a shared 32-core host. The directories ran with default options, except for periods of
100 s with the ramps, which are long enough for settlers to sum readings before the seal. A repeated directory has a
new seed. The rolling restart is `bench --workload stress --duration-s 330 --seed 1985193134 --event
500,rolling_restart,all,500`.

| Workload | Commit, cores | Violations | `ack_ms.max` | `commit_ms.max` | `reading_ack_ms.p99` |
|---|---|---:|---:|---:|---:|
| Rolling restart, 180,000 connections | `c83201a`, 32 | 8 | 296 | 52 | 2,159 |
| | `b44c19b`, 32 | 0 | 277 | 43 | 2,021 |
| 180,000 connections in 97 regions; 8 faults; an outage with a leader pause and a ruleset change | `492893f`, 32 | 0 | 378 | 142 | 2,114 |
| 45,000 connections; 4 kinds of fault on each of 6 targets | `492893f`, 16 | 0 | 270 | 95 | 2,088 |
| | `3b5ff58`, 16 | 0 | 274 | 121 | 2,159 |
| 120,000 batteries behind hubs of up to 4,000; 10 faults, some overlapping; an outage; two rulesets | `492893f`, 16 | 0 | 268 | 109 | 1,366 |
| | `3b5ff58`, 8 | 0 | 281 | 133 | 1,442 |
| 9,000 batteries, many empty or full; 120 instructions a second for one region; spreadsheet CSV; 5 faults | `1f5c3cb`, 8 | 0 | 307 | 146 | 2,220 |
| | `3b5ff58`, 8 | 0 | 342 | 177 | 2,415 |
| 3,000 batteries; ramps and future starts; 5 faults, two of them on settlers | `3b5ff58`, 8 | 0 | 276 | 104 | 2,014 |
| 37 batteries; up to 90% of capacity; faults of 10 to 20 s | `1f5c3cb`, 8 | 0 | 261 | 68 | 1,359 |

No feasible instruction was refused, and every acknowledged reading was counted. The hubs' backlog took 152 s before
the larger credit and 18 s with it. Both verifiers accepted all 189 bundles of six runs; the bundles of the other runs,
which include those with 180,000 connections, were verified only in Java. A separate pass over the journal of each
directory's run found no setpoint beyond a rating at any profile point, and no superseded setpoint without a final
delivery state after 10 s.

Most runs miss the 2 s target for `reading_ack_ms.p99`. In the directories with 3,000, 45,000 and 180,000 connections,
2% of the links exceed 1 s, and most late readings are theirs. In the one with 9,000, all fall in a 2 s gateway pause.
The rolling restart's were not traced. No run removed the majority of a dispatch journal.

## A stepped wall clock

Two of six consecutive runs at `b44c19b`, on a contended host, were anomalous and still exited 0. Their logs were not kept.

- A storm had 960 of 1,520 instructions refused as `expired`. It drained in 23.2 s, with a live reading p99 of 12.9 s.
- A run with three leader faults counted three times the usual readings and had no delivery sample. Its worst commit took
  207 ms and its worst acknowledgement 276. It lasted 322 s as timed from outside the machine, and 220 s by its own
  monotonic clock.

That difference suggests that the machine was suspended and its wall clock then stepped. Journal time follows the
replicas' wall clocks. The simulated operator derives `issued_at` from a monotonic clock, so after a step all its
instructions are too old. Setting a machine's clock 60 s ahead in mid-run reproduced the first symptom: 480 of 840
`expired`, with no violation. A step while the fleet was starting did not reproduce the second, so that cause remains an
inference.

The check was at fault too: it passed histories with different time bases. A run now fails, with the size of the step, if
the wall clock has moved by over 2 s against the monotonic clock.

## A second independent check

A model that had written none of the code read the changes to code and tests from `8a7525d` to `0e74465`, and ran
workload directories aimed at them. It added one measure, a battery's **wait**: the longest time for which it was
connected and started nothing, although a newer instruction was acknowledged. Waits below are for links of up to 180 ms.
The review found no fsync that was removed or moved after an acknowledgement, no check that a verifier had lost, and no
new unbounded queue.

### Long links got no setpoints

A fan-out postponed links over 100 ms, for at most 200 ms. But a fence left no region due, which released the postponed
sessions while their region was paused, so they lost their turn. The next fan-out postponed them again. While a region's
instructions arrived faster than its fan-out, its long links got nothing, and their leases expired.

Reading the sender found it, and a simulated cluster confirmed it. Since `fa964c0` the limit is for each session, from its first
postponement after its last setpoint. The real runs had 20,000 batteries in one region, a tenth of them on 105 to 150 ms, and an
instruction every 15 ms for 25 s, on 8 cores.

| Commit | Longest wait | Violations | `ack_ms.p50` | Regional `delivery_beyond_link_ms.p99` |
|---|---:|---:|---:|---:|
| `0e74465` | 25.1 s, the whole run | 0 | 25 | 113 |
| `fa964c0` | 2.2 s | 0 | 156 | 77 |
| `2667d22`, new seed | 0.8 s | 0 | 154 | 25 |

**The benchmark could not see this, and the bug improved its main figure.** `P1_UNSENT` needs a whole region without a setpoint, and
delivery times cover only applied ones. The report now has `max_setpoint_wait_ms`. It was 4.1 s in the last run: unlike the
wait, it includes the warm-up. It is 0 if every battery has disconnected at some time, and it fails no run.

### Restarts delay setpoints on a shared host

With 20,000 batteries on mixed links and 26 faults on 8 cores, delivery is worse than at `8a7525d`, and the slowest commit is better.

| Commit | Longest wait | Not applied | Regional delivery p99 | `ack_ms.p50` | `commit_ms.max` |
|---|---:|---:|---:|---:|---:|
| `8a7525d` | 1.3 s | 1.1% | 402 | 13 | 212 |
| `2667d22`, same directory | 9.2 s | 4.2% | 835 | 23 | 119 |
| `0e74465`, another seed | 7.2 s | 6.0% | 936 | 34 | 145 |

One run of each variant of `2667d22` followed, with three restarts of api and dispatch nodes in 48 s.

| Variant | Longest wait | Not applied | `reading_ack_ms.p99` | `commit_ms.p50` |
|---|---:|---:|---:|---:|
| Unchanged | 5.6 s | 6.5% | 2,638 | 8.5 |
| Nice 0, 3 and 10 instead of 9, 16 and 19 | 1.9 s | 3.4% | 1,824 | 12.3 |
| No yield after a poll | 3.1 s | 5.5% | 2,081 | 8.6 |
| No short windows, and no pacing of long links | 7.0 s | 5.6% | 2,836 | 8.1 |

So the nice values cause most of the wait. A restarting node warms up at nice 0, which probably starves the gateways; that was not
traced. The handshake gate was a wrong guess: in two runs of each commit, 6,666 batteries returned from a killed gateway
within 14 s at `8a7525d` and 12 s at `fa964c0`.

Three rounds then ran four variants at a time on that workload. The machine's speed changed between rounds, so compare
within one. "Early" lowers the priority of compilers and warm-ups from a node's first moment. "Catch up" makes a loop that is
100 ms behind stop yielding and shortening its turns. The wait is `max_setpoint_wait_ms`, which includes the warm-up.

| Round | Variant | Wait, s | Regional delivery p99 | `reading_ack_ms.p99` | `commit_ms.p50` |
|---|---|---|---|---|---|
| 1 | Nice 9, early compilers; also early warm-ups | 4.1; 2.3 | 533; 552 | 1,686; 1,729 | 5.5; 5.6 |
| 1 | The same at nice 5 | 3.6; 2.0 | 611; 481 | 2,146; 1,628 | 6.1; 6.0 |
| 2 | Unchanged | 8.2, 6.4 | 1,017, 888 | 2,699, 2,124 | 6.5, 6.7 |
| 2 | Early | 9.7, 6.0 | 827, 871 | 2,034, 2,150 | 6.9, 7.3 |
| 3 | Early | 4.5 | 781 | 1,923 | 6.9 |
| 3 | Early, catch up | 6.2, 4.5 | 880, 825 | 1,816, 1,929 | 7.1, 6.9 |
| 3 | Early, catch up, nice 4 | 3.5 | 732 | 1,723 | 7.5 |

"Catch up" gained nothing and was dropped. `1effb75` has "early", and nice 4 on machines with fewer than 16 CPUs. An
independent repeat of the check there found no violation in six runs. But metering nodes' keepalive threads now inherited a
low priority, and one run at 180,000 connections had a wait of 22 s, which was not traced. "Early" was therefore reverted.
Nice 4 gained little against the spread. [overload.md](../overload.md) has the later trace and the fixes.

Four batteries in two runs reported a response timeout of 6 s, or disconnected, after only 3.5 to 4.5 s of silence, at the start of the
warm-up. The client counts ticks instead of time, so a repeated tick is the likely cause. They reconnected and lost nothing.
A tick that the timer rounded down, or that a step of the time made early, did run twice; it no longer does.

### Changed tests and measures

| Change | Verdict |
|---|---|
| `fanOutWaitsForNearbyBatteriesThatFallBehindButStillCompletes` waits 60 ms longer | **A relaxed limit.** Its fan-out took 47 ms and now takes 118, of 120 allowed. That is the price of [short windows](../setpoint-pacing.md), not an error of the old test. The system was [later fixed](../overload.md#short-windows-when-every-link-stalls), and the limit restored. |
| `olderSetpointsDrainDuringTheCommit` waits 5 ms instead of 1 before its second instruction | The old test was wrong: it failed for 6 of 40 seeds before the changes and 7 after. The new one fails for none, with the same assertion. With [pause credit](../barrier.md#a-credit-for-pauses) it waits 1 ms again. |
| `FanOutPacerTest` probes at a later time | The same limits, but now only after instructions have stopped. A case for bursts was added later. |
| The tests of the AOT cache, of pinning and of credit by hub size | Removed or replaced with their features. |
| Simulated batteries delay their handshakes while their loop is behind, build backlogs in turns, and run at nice 9 | This favours acknowledgement and live reading times in a storm, so not all of their gain is the servers'. `backlog_drain_s` still includes the delay. |
| The simulated operator is compiled earlier | Any gain in `ack_ms` is the client's. |
| Batteries on slow links report earlier in each second | A real gain, since a reading's time still starts at the end of its second, but only with this client library. |

### Runs with faults

All used TLS and 8 cores, except for 32 cores with 180,000 connections. A repeated directory has a new seed. Short links are 0
to 5 ms, and long ones 100 to 200 ms. No run had a violation, and every acknowledged reading was counted.

| Workload | Commit | `ack_ms.max` | `commit_ms.max` | `reading_ack_ms.p99` |
|---|---|---:|---:|---:|
| 180,000 connections on mixed links; 9 faults; 30,000 return during an instruction every 22 ms | `fa964c0` | 292 | 114 | 1,819 |
| 20,000, 93% short; an instruction every 14 ms; an outage; 4 faults | `0e74465` | 274 | 156 | 1,910 |
| | `2667d22` | 271 | 103 | 1,880 |
| 20,000, half short and half long; 26 faults | `0e74465` | 317 | 145 | 2,008 |
| | `2667d22` | 291 | 119 | 1,967 |
| 100,000 behind hubs, mostly on long links; an outage during an instruction every 20 ms; 8 faults | `0e74465` | 295 | 147 | 1,696 |
| 60,000 behind hubs in one region; an instruction every 15 ms; an outage; 2 leader faults | `2667d22` | 391 | 175 | 1,439 |
| 6,000; a settler killed or wiped every 4.4 s, with periods of 10 s; ramps; two outages | `0e74465` | 199 | 33 | 1,564 |
| | `2667d22` | 214 | 84 | 1,550 |
| 9,000; 120 instructions a second for one region; 211 invalid ones; 5 faults | `fa964c0` | 390 | 256 | 2,392 |
| 6,000; all nodes partitioned, paused and killed; three dispatch replicas down; one directory twice | `2667d22` | 13,206 | 12,955 | 6,889 |
| | `2667d22` | 10,827 | 10,544 | 6,885 |

Only the last workload had valid instructions refused: 443 and 339 of 1,457, and 339 at `8a7525d`. Of those, 178, 83 and 33
were for capacity; the fleet needed 30 to 40 s to reconnect after all nodes had restarted.

Both verifiers accepted all 258 bundles of seven runs, including the largest; the others were verified only in Java. Both
rejected all 162 copies of a revision 0 and a correction with one file altered: two flipped bits, and a truncation, an appended
byte or a deletion, for each file. `bin/simulate-faults --first-seed 19060000 --seeds 1500` passed at `2667d22`.

## A third independent check

A model that had written none of the code read the changes from `15d528d` to `a702782`, and ran workloads with new seeds. It
found no safety bug. None of 29 runs had a violation or a refusal, and every acknowledged reading was counted.

### Findings

- **Nice 0 below 16 CPUs costs failover time.** The workload had 60,000 batteries behind hubs on 8 cores, an instruction for all of
  them every 15 ms, a leader pause, and a leader killed while 10,000 reconnected. The variant with nice 4 was not run with single
  connections only, where [nice 0 shortened waits](../overload.md#cause-2-weights-on-a-small-machine).

  | Version | `ack_ms.max` of each run | `commit_ms.max` | `max_setpoint_wait_ms`, in s |
  |---|---|---|---|
  | `15d528d`, which has nice 4 | 681, 669, 645, 1,110 | 544, 385, 581, 878 | 4.6 to 6.5 |
  | `a702782` | 996, 637, 945, 500, 853 | 781, 518, 797, 308, 603 | 3.6 to 7.1 |
  | `a702782` with nice 4 | 337, 510, 328, 405 | 296, 412, 210, 230 | 3.1 to 6.4 |

- **The pacer's minimum rate is lower than was documented.** It rounds each slice of 24 up to a millisecond, so a pass over 60,000
  single batteries takes 2.5 s, not 1 s. The test's 12,000 divide exactly. The documentation was corrected.
- **Extended pauses starve no region.** With 20,000 batteries in one region and an instruction every 15 ms, the longest wait after
  the warm-up was 2.1 and 1.6 s, against 2.0 and 2.3 s at `15d528d`. `max_setpoint_wait_ms` includes the cold start: it was 8.7,
  7.6 and 8.9 s, against 6.3, 8.3 and 4.1.
- `max_setpoint_wait_ms` keeps counting after a missed instruction has ended. With 180,000 connections it was 8.7 s; without such
  intervals it was 3.0 s. Links of 188 to 200 ms, which it omits, waited up to 44 s in these runs.

### Changed tests and measures

| Change | Verdict |
|---|---|
| `DeliveryAccountingTest` waits up to 2 ms for the first fan-out | As strict. The counts are the same, and an acknowledgement never promised delivery. |
| `FanOutPacerTest` checks a minimum rate instead of the doubling | As strict for the new rule, but see the rounding above. |
| `FenceTest` and `GatewayDeliveryTest` | Stricter: both have their first limits again. |
| `models/announcement.pml` may extend a pause | It allows more behaviours, passes, and fails with each of its five mutations. |
| `max_setpoint_wait_ms` starts at a battery's first connection | Right for connected batteries. It can only lower the figure, so comparisons with `15d528d` favour the new code. |
| `JournalBenchmark` has no thread classes, and drops the warm-up's backlog | Fair: both apply to every log. |
| `OverloadTest` and `StreamPollerTest` | Each new case fails without its fix, in six mutations. No delivery test fails if a shared write ignores the grant's age; its deadline is still bounded by the grant. |

### Runs at `a702782`

Runs on fewer than 32 cores shared the machine with others. The host withheld at most 0.2 cores.

| Workload | Cores | `ack_ms.max` | `commit_ms.max` | `reading_ack_ms.p99` | `max_setpoint_wait_ms` | `seal_to_statement_ms.max` |
|---|---:|---:|---:|---:|---:|---:|
| 180,000 connections; 9 faults; 30,000 return | 32 | 289 | 100 | 1,786 | 8,723 | 1,865 |
| 60,000; 10 settler and 2 leader faults; two outages; 99 corrections | 16 | 254 | 127 | 1,898 | 6,042 | 7,627 |
| `stress` at half scale with 8,000 instructions a minute | 16 | 271 | 42 | 4,882 | 13,994 | 1,555 |
| 60,000 behind hubs; regions every 4 and 30 ms, the fleet every 150 ms; 2 leader faults | 8 | 385 | 234 | 1,480 | 9,527 | 3,142 |
| 100,000 behind hubs on mostly long links; an outage; 8 faults | 8 | 317 | 221 | 1,898 | 9,028 | 3,774 |
| 20,000, 93% short; an outage; 4 faults | 8 | 313 | 150 | 1,825 | 8,013 | 3,267 |
| 20,000, half short and half long; 26 faults | 8 | 369 | 332 | 3,129 | 18,722 | 1,913 |
| The same directory, beside `15d528d`, whose wait was 5,552 | 8 | 332 | 159 | 1,740 | 5,462 | 2,474 |

The waits of 14 and 19 s were not traced. The 7.6 s to a statement was one settler's; another had published within 5.2 s of
each period's end. Both verifiers accepted all 199 bundles of the first two runs.

`bin/simulate-faults --seeds 20000` passed: 82 simulated hours, 883,627 faults, 225,957 elections and 137,659 verified bundles.
It caught all 25 seeded bugs.

### After the last fix

Another independent check ran six directories with new seeds at `4e6597f`, on 8 cores each. None had a violation or a refusal, and both
verifiers accepted the 20 bundles of one. Three had acknowledgement maxima of 274 to 446 ms. **The three that saturate the machine
behind hubs had 528, 949 and 1,490 ms** after a leader was killed, so the gain from nice 4 is not confirmed. In the worst, the logs show
leaders stalling for 122 to 220 ms while the killed node restarted, and one more election. It was not traced.

That directory then ran twice on each version, side by side: 515 and 530 ms at `15d528d`, and 393 and 360 at `4e6597f`. The longest wait for a
setpoint was 11 to 15 s on both. So the miss is not new. On 16 cores, the two worst directories had 279 and 302 ms, and waits of 3.6 and 2.1 s.

## Violations that quoted displaced spans

One overloaded run on 8 shared CPUs reported 8 violations and 3 elections. Its history was deleted, and the one example that was
seen quoted an accepted instruction's record with its displaced spans. The first guess was that an answer had differed from its
lookup across a failover. **Only `P1_UNSENT` reproduces, and it needs CPU starvation, not an injected fault.** That the original
8 were of this kind remains an inference.

```
bin/rubicell bench --workload stress --scale 3 --batteries-per-connection 1000 --instructions-per-minute 6000 \
  --no-link-delay --seed 1 --duration-s 20 --period-s 10 --keep DIR
```

Each row is one run at `e91dbd6` on a contended host. Runs with fewer than 8 CPUs were confined to them with `taskset` for 22 s
from offset 0. A pause is `--event OFFSET,pause,dispatch_leader,2000`.

| CPUs | Leader pauses | Elections | Accepted, of 2,000 | `ack_ms.max` | `max_setpoint_wait_ms` | Violations |
|---:|---|---:|---:|---:|---:|---|
| 8 | None | 0 | 2,000 | 292 | 3,556 | 0 |
| 8 | At 5, 10 and 15 s | 3 | 2,000 | 242 | 609 | 0 |
| 3 | None | 15 | 2,000 | 6,433 | 14,783 | 14 `P1_UNSENT` |
| 2 | At 5 and 12 s | 17 | 504 | 17,475 | 20,434 | 16 `P1_UNSENT` |

The last run refused 1,461 instructions as `expired` and 35 as `no_quorum`. In all four, every acknowledged reading was counted,
every statement was verified, and no answer or span differed from its lookup or from the journal.

- **The example's form narrows its kind.** Only `P1_UNSENT` and `P1_REORDERED` print an `InstructionRecord`. `P5_ANSWER_CHANGED`
  and `P1_LOST` print its answer alone, and `P1_WRONG_SPAN` prints neither. Displaced spans indicate nothing, because nearly every
  instruction of this workload displaces one.
- **Reading found nothing that a failover changes in an answer.** The index, hash, span and displaced parts come from the event
  that every replica derives when it applies the entry. A first answer, a retry and a lookup all read that event. The barrier
  wait and the unsent flag depend on when the answer is sent, and no check compares them.
- **The setpoints really did not arrive.** A separate pass over the operator's and the batteries' histories, without the checker,
  also found 14 and 16 pairs of an instruction and a region. In none had a battery received a setpoint, even an expired one.
- **Delivery stopped for the whole fleet, not for one region.** On 3 CPUs, no battery received a setpoint from 4 to 13 s or from 14
  to 20 s. On 2, none did from 2 to 14 s or from 16 to 24 s. A gateway sends only under a recent grant, which P2 requires, and
  commits took seconds, so stale grants are the probable cause. Grant ages were not recorded. Delivery resumed when the CPUs
  returned, but batteries still declined a third or more of the setpoints 9 to 12 s later, where the histories end. That was not traced.

`P1_UNSENT` counts its 3 s from an instruction's acknowledgement to its successor's, which is what the operator observes. When
acknowledgements take seconds, that differs from the span in the journal: 22 of the 30 had spans under 3 s there, the shortest
451 ms. The other 8 fail by either measure. The check is unchanged. The feed's report of unsent instructions uses the journal's
spans, and whole instructions rather than regions, so it need not name every instruction that this check does.

## A run with format version 4

An independent checker ran 9 faults against `c39f2222`, with 5,077 accepted requests and 52,633 readings. It found nothing lost, reordered or wrongly paid, and reported three kinds of violation.

| Report | Reading |
|---|---|
| 13 instructions reached no battery | The three that it printed were under CPU starvation and had their `unsent` events. That is a known issue. The others were not examined. |
| An outcome in the feed later had `"unsent": true` | The checker predates that member, which changes as `state` and `delivery` do. |
| Three batteries were journaled as `idle` for an entry that lasted 13 ms | Each received an earlier entry's 0 W about 25 ms after that entry's time, which fits a gateway that saw the entry only then. The checker allows no such delay. |

## A run with format version 5

A model that wrote none of the product brought the checker up to date. It confirmed the last two reports above as the checker's errors, and exempted an unsent instruction only
during faults for which no delivery is promised, and only if the feed reports it or it is still in force. Its five runs found [a hung follower that stopped statements](hung-follower-stops-statements.md)
and [an unreported late start](late-setpoints-not-reported.md).

After the last fix it ran 15 fault scenarios against `e6c332d9`, with 9,149 accepted requests and 73,440 readings, and reported no violation. The load average was 17 to 46 on 32 cores.
Under CPU starvation, an acknowledgement took up to 7 s. Clusters that each of the four earlier format versions had written were upgraded to that commit with their statements and readings whole.
