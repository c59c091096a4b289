# An independent check of the promises

## Problem

The history checker, the simulator and the servers share authors and libraries, so they can share a misreading. Several fixes had also been
seen only in unit tests. A model that had written none of the code therefore tested a running cluster as a user. This is a model's check, and no
person has reviewed it.

## Method

The clients and the checker were written in Python from `docs/` alone, and are not kept in the repository. They used HTTPS to both api nodes,
Paho 1.6 with JSON records, and both verifiers. The checker decodes the journal from the bundles by `docs/spec`.

The cluster had 19 processes, periods of 30 s and 8 contended cores. Its 184 batteries in 8 regions used 24 direct connections and 4 hubs.
Downlinks were delayed by 0 to 130 ms, and 2% of the delayed messages by 400 ms more. Seven tenths of the batteries spoke the released protocol, and
the rest took continuations. A third withheld a quarter of their readings for up to 100 s, uploaded them shuffled, and repeated some with another
energy. The operator sent about 9 requests a second, with bursts: immediate, booked, late, cancelled, ceased, out of order and infeasible.

| Promise | Compared |
|---|---|
| P1 | Each answer with the journal's entry, hash and recomputed request digest; real-time and issue order; each received setpoint with its column; delivery counts with the batteries' histories |
| Bookings | `displaced`, spans, states and feed events with a separate implementation of the cutting rule |
| P2 | Each start with every earlier acknowledgement, without tolerance; leases; the power of continuations |
| P3 | Count and joules for each battery and period, with noise in every reading; revision 0 with the readings acknowledged in time; bytes fetched during the run with the export |
| P4 | Both verifiers' reports, with receipts; each region's pence with a third implementation, from the clients' readings and prices |
| P5 | Lookups and resubmissions with the first answer; every reading acknowledged; no node exits |

Six defects were seeded into a record, such as one wrong joule and a missing `displaced`. Each failed its check.

## Runs

| Faults | Commit | Requests | Readings | Revisions | Slowest answer | Failed checks |
|---|---|---:|---:|---:|---:|---|
| 21, on one node at a time: kill, pause, stutter, partition, delay, empty disk, old disk, wrong clock | 67f27cf | 1,920 | 41,032 | 31 | 381 ms | None |
| 13 on majorities, whole roles or all nodes | 6c59c9d | 2,409 | 52,486 | 46 | 22 s, in an outage | Finding 4 |
| 96, on one node of each role at once | 9150b16 | 2,281 | 47,288 | 37 | 313 ms | None |
| 59 of the last two kinds | bb55934 | 2,720 | 58,836 | 48 | 696 ms with a quorum | Finding 4, once |
| 67 of the last two kinds, after the last fixes | 1c86c27 | 2,946 | 62,008 | 51 | 783 ms with a quorum and an api node | Finding 4, twice |

In the last two runs, 15 answers took over 500 ms although a quorum and an api node were running. Several nodes were faulty at each of those times, and the
machine was shared, so the cause is not established. A fleet this small says nothing about peak load.

## Findings

1. **A hub's reading counted for another battery.** The hold for resent messages (B5) stored a reading by slot alone. After `attach` A, a
   reading and `attach` B, the gateway answered PUBACK 0 and counted it for B. Of seven acknowledged readings, one counted for its own battery.
   The protocol forbids that sequence, but it needs an error. A held reading is now tied to the first battery known for its slot, and the hub gets 0x87.
   A hub that renumbers its slots across a reconnection while its library resends still cannot be detected.
2. **A 32-bit uptime that wrapped got a lease of 49.7 days.** The gateway's estimate of a battery's clock only ever rose under one `boot_id`. It
   now restarts when the uptime steps back, which can only shorten deadlines.
3. **D5 held only for a meter that reads exactly 0 J.** With 7 J of noise, a dead battery that reconnects was `not_delivering` after 80 s. It now takes 50 s.
4. **The docs promised an `unsent` event too widely.** After all nodes were killed, 18 instructions were reported, and four bookings that reached no battery were
   not. They started while gateways and the leader were still changing, so their setpoints were `unconfirmed`. The docs now say so. A narrower rule for a
   newly registered gateway was considered. It would not cover a change of leader, and could record an applied setpoint as undelivered.

## Fixes seen on a running cluster

| Row | Result |
|---|---|
| A7 | With a majority paused for 18 s across a 10 s instruction: `pending`, then `expired`. If it had committed: `accepted` with `unsent`, the event and the metric |
| A8 | Three pauses of 7 s, within 120 ms of a seal and with the shards stopped first: 120 of 120 readings in revision 0 each time |
| A12 | Both verifiers pass the unzipped directory |
| B10 | A battery's session closed 0.4 s after its certificate's expiry, with its identity logged |
| C7 | 12p at £160 and 15p at £190, under 1 instruction and under 28 |
| C10 | Refused in the old region, and delivered in the new one |
| H2 | A reading above the former rating is refused. One of a backdated enrolment is `ineligible_j` |
| D1 | The level is reached by 25 s and held, also through a reversal and a failover |
| D2 | Covered by 15 s at 92%, at 60% and with a limit. Without spare capacity, `shortfall_w` is exact |
| D3, D4 | A battery that cannot export charges. Export stops above `reserve_wh`, also while it covers for a dead battery |
| Receipts | After all disks were rolled back, both verifiers listed the six lost requests, a cancellation and a cease among them |
| B7 | 64,000 random messages with extreme values, odd orders, slot changes and `extended_status`, under instructions and fleet changes, stopped no node |

## Upgrade

Three clusters that e105f15 wrote, with late readings, gaps, an active instruction and open bookings, were upgraded by the changelog's steps while their batteries
ran. Two had snapshots and 608 batteries, one under each `/1` algorithm. Each then took a `/2` ruleset, cancelled and amended older bookings, and had
three disks wiped. The checks passed. Under `gb-balancing` they compare prices, baselines and net volume, and not pence; that comparison was wrong at first,
because it neither rounded to whole seconds nor left out a cease. The released verifiers refuse the newer bundles, though as a malformed `carried.state`.

## Seen and left

- A move that takes the batteries of an accepted booking gives no warning or event. Only the schedule's `missing_wh` shows it, and the booking is charged for non-delivery.
- A moved battery reconnects at the period's start, and so missed 0.6 to 1.2 s of a booking there.
- A dead battery that a re-split has left idle stays `available` until an instruction needs it again. The level holds meanwhile.
- A region ran at up to 173% of its level for 2 s while three of its four hubs changed gateway, and 282% when all gateways were killed. That is the
  [documented](../docs/delivery.md#outages) overlap of leases and re-splits. Four instructions were refused for capacity in such changes.

## Under load

Another model that had written none of the code repeated the check with 9,000 batteries over field links, and 2,000 instructions a minute.
The clients were the benchmark's, so only the checking was independent. Each run's records were checked three times:

- The benchmark's checker ran every check of [the promises](../docs/promises.md).
- The Python verifier replayed every bundle and found every receipt in the journal (P1, P4).
- A separate script, which is not kept, decoded the histories. It compared answers with receipts and real-time order, and setpoints with ratings (P1);
  starts, continuations and leases with acknowledgements (P2); and counts and joules with `batteries.csv` (P3). Every reading had to be acknowledged (P5).
  It failed on a record with one wrong joule and 20 acknowledgements moved earlier.

```sh
bench="bin/rubicell bench --scale 0.05 --seed $SEED --keep $OUTPUT_DIRECTORY"
$bench --workload random-faults --duration-s 240
$bench --workload random-faults --duration-s 150 --batteries-per-connection 50
$bench --workload emergency --quiet-s 30 --event 40000,kill,dispatch_leader,2000 \
  --event 55000,kill,gateway,2000 --event 75000,kill,dispatch_leader,2000
$bench --workload stress --duration-s 70 \
  $(printf -- '--event %s,kill,dispatch_leader,2000 ' 6320 18776 30846 42131 54915 66481)
```

| Commit | Run | Seed | CPUs | Faults | Accepted of submitted | Readings | Revisions | Slowest answer | Failed checks |
|---|---|---:|---:|---:|---:|---:|---:|---:|---|
| 23f2c79 | `random-faults` | 91002 | 10 | 24 | 8,000 of 8,000 | 2,383,189 | 13 | 258 ms | None |
| 23f2c79 | Hubs | 91003 | 10 | 15 | 5,000 of 5,000 | 1,519,850 | 7 | 257 ms | None |
| 23f2c79 | `emergency` | 91001 | 10 | 3 | 2,027 of 2,027 | 1,022,534 | 5 | 215 ms | None |
| 23f2c79 | Leader kills | 91004 | 10 | 6 | 2,360 of 2,360 | 867,933 | 7 | 162 ms | None |
| b426222 | `random-faults` | 92002 | 8 | 24 | 8,000 of 8,000 | 2,428,480 | 14 | 189 ms | None |
| b426222 | Hubs, for 120 s | 92003 | 6 | 12 | 4,000 of 4,000 | 1,254,348 | 6 | 270 ms | None |
| b426222 | `emergency` | 92001 | 6 | 3 | 1,942 of 2,007 | 1,018,656 | 7 | 269 ms | None, but 65 refusals |

The six leader kills came in the middle of a burst. The slowest commit through each took 75 to 133 ms, and the slowest acknowledgement 134 to 162 ms.
The two in that `emergency` run delayed no commit beyond 11 ms, so they do not time a failover. The simulation passed 1,000 seeds from 910001 at 23f2c79.

In seed 91002, a gateway held 8,593 of the 9,000 connections 40 s after the other's rolling restart began. When it was then killed for 2 s,
its batteries reconnected after 4.4 s at the median and 9.4 s at most.

**A miss: seed 92001 refused 65 instructions as `insufficient_capacity`,** 6 to 10.7 s after one of its two gateways was killed. That gateway's 4,500
batteries took up to 12.1 s to reconnect, while instructions asked for 80% to 95% of the power. A silent gateway's batteries stay available for only 6 s.
With 10 CPUs and another seed, they took 4.1 s and nothing was refused. CPU time for handshakes is the likely cause, which was not isolated.
A refusal breaks none of P1 to P5. One battery followed a superseded setpoint for 12.1 s, within its lease.
