# Separate machines: real faults, and how far the design scales

All runs used virtual machines with AMD EPYC cores, TLS, one connection per battery and field link delays.
Traffic between the machines went through user-space tunnels that use the machines' own cores and drop packets
when saturated. The round trip was about 2 ms, and processors differ by up to a factor of two. Each row is one
run. The simulators' clocks agreed only to tens of milliseconds, so the large runs were checked with
`--clock-error-ms 50`, which weakens the P2 check by that much.

## Faults

Five server hosts, each with one dispatch replica and three other nodes, and 7,200 batteries at 2,000
instructions a minute. A fault hits every node of a host. Each one below hit the current dispatch leader's host.
Power loss discards unsynced writes.

| Fault | Worst acknowledgement / commit, ms: `2473f83`, 4-core hosts | `c70bcc7`, 8-core hosts |
|---|---|---|
| Power loss | 1,353 / 1,292 | 251 / 68 |
| Power loss, then empty disks | 610 / 584 | 280 / 170 |
| Partition for 6 s | 427 / 176 | 246 / 79 |
| Pause for 2 s | 272 / 203 | 263 / 45 |
| Clock one hour ahead for 10 s | 372 / 170 | 238 / 37 |
| Two hosts cut off for 6 s | 331 / 251, and 8 refusals for capacity | not repeated |
| Power loss on all five | 320 refusals; service back after about 12 s | 240 refusals; back after about 6 s |
| Violations | 0 | 0 |
| Readings acknowledged, and counted | 1,956,847 | 1,609,772 |

The faults were not aimed at bursts, so a commit time below the 76 to 102 ms that the logs show without a
leader means that no instruction arrived then. Between the two runs, followers gained a JIT warm-up, idle bulk
connections were kept open, and the hosts doubled in size. Which of these removed the 1,292 ms is not known.

## Scale

| Batteries | Gateways (hosts) | Commit | `ack_ms` p50 / p99 / max | `commit_ms` p50 | Refused | Server cores | Result |
|---|---|---|---|---|---|---|---|
| 180,000 | 16 (8) | `d858d15` | 261 / 290 / 304 | 17 | 199 | 20.7 | A tunnel dropped 14% of its packets, and batteries reconnected continually. Histories not checked. |
| 180,000 | 20 (20) | `17ccd5c` | 234 / 288 / 305 | 17 | 0 | 12.5 | 0 violations |
| 1,000,000 | 110 (110) | `131aafa` | 447 / 1,589 / 1,711 | 243 | 0 | 66.3 | Eight unplanned elections. The check was stopped before it ended. |
| 1,000,000 | 110 (110) | `e8fff28` | 316 / 2,593 / 2,702 | 78 | 2 | 74.0 | Five elections, 0 violations, 104,395,348 readings counted exactly |

In each run a replica that had just reported itself leader was paused for 2 s. In the first, the worst commit
was 120 ms. In the second the pause began between two bursts, and the election was over before the next one. In
the last, the leadership had already moved by itself when the signal arrived, so it paused a follower.

**At 1,000,000 batteries the promises held and the latency bound did not.** Only 20.5 million of the 52.6
million setpoints that batteries received were applied, and 11.5% of the capacity was never dispatched.

- In the first of those runs, the replicas held about 400 MB under a soft heap limit of 512 MB and collected
  continually. The limit now follows the live data. The median commit fell from 243 to 78 ms, although other
  commits lie between the two runs.
- The leader's thread was 75% busy on average and stalled for 120 to 550 ms at a time. A stall beyond the 360 ms
  keepalive limit causes an election. The new leader must then serve 110 gateways from nothing, and stalls too:
  terms 3, 4 and 5 began within 0.8 s. That cascade is the 2.7 s maximum.
- The profile is flat. The largest items on leaders were building delivery records (7 to 10% of Java samples),
  encoding columns (7 to 9%), and the record codec. Time in system calls was not sampled.

The tunnels carried only about 9,000 batteries for each host, which forced 110 gateways. The same code serves
2,000,000 batteries through about ten gateways, behind hubs, with a maximum of 138 ms
([gateway-io.md](gateway-io.md)). So the number of gateways is the first suspect, not the number of batteries. They
were later varied separately ([leader-thread.md](leader-thread.md)), and [congestion.md](congestion.md) explains the
expired setpoints.

## Scale, after the work on the leader

Three things changed in the method. Every host slewed its clock to the operator's each 5 s. Offset plus half the round
trip never exceeded 6 ms, so the histories were checked with `--clock-error-ms 8`. A script on each dispatch host paused
the leader for 2 s at 25 s and killed it at 46 s, each in the middle of a burst. And for 1,000,000 batteries, three
gateways shared each 8-core host with their three simulators, so battery traffic stayed out of the tunnels; all links
between servers still crossed them. At 180,000, each gateway and each simulator had a 2-core host of its own.

| Batteries, gateways | Commit | `ack_ms` p50 / p99 / max | Worst commit | Unplanned elections | Applied of received | Delivery p99 | Server cores |
|---|---|---|---|---|---|---|---|
| 180,000, 24 | `492893f` | 41 / 252 / 367 | 132 | 0 | 96% | 607 ms | 10.4 |
| 1,000,000, 69 | `288adbb` | 246 / 486 / 636 | 435 | 0 | 53% | 914 ms | 74.1 |
| 1,000,000, 69 | `492893f` | 233 / 308 / 350 | 283 | 1 | 74% | 1,052 ms | 63.1 |

Each accepted all 2,000 instructions, without a violation.

- At `288adbb` the leader's node thread was 46% busy and the elections took 109 and 115 ms. The rest of the 435 ms came
  after them. The gateways of the one host that was sampled were 98% busy.
- `492893f` adds congestion control, fences, thread classes and a new leader's sliced reports, which were not varied
  separately here. The worst commit was 193 ms through the pause and 283 through the kill. In the unplanned election,
  the leader's whole process had not run for 164 ms; its log cannot tell a safepoint from a stall of the host.
- Gateways still averaged 0.83 cores each, and a quarter of the setpoints that batteries received were not applied. On
  these hosts a gateway should have fewer than 14,500 connections.
- **A failed attempt:** 18,000 connections for each gateway ran out of the hosts' ephemeral ports.

## A trace at 1,000,000

The set-up of the last row, with two threads for each simulator, `83ae438` and a timestamp at every hop. It accepted
all 2,000 instructions, with an acknowledgement of 203 / 294 / 352 ms. Its histories were not checked.

**Delivery.** 0.7% of the setpoints expired instead of 26%; [setpoint-pacing.md](setpoint-pacing.md#pacing-long-links)
has the cause. Gateway threads were 85% to 94% busy during a fan-out, and a setpoint took 28 to 49 µs on 21 of the 23
hosts, and 70 and 83 µs on the other two. One pass over 14,500 connections thus takes 0.4 to 0.7 s, and 1.0 to 1.2 s on
the slow hosts. Those hold 9% of the fleet, so they set the p99: 935 ms regional and 1,157 fleet-wide.

**The median acknowledgement** is the wait for confirmations, 159 ms. The slow hosts never finish one burst before the
next, so some long link always has an older setpoint in flight. The last of the 69 gateways read the fence 0 / 7 / 28 ms
(p50 / p90 / p99) after the commit, against 0 / 2 / 4 for twelve on one machine. The barrier takes the maximum over
gateways, so it grows with their number.

**Through a leader fault,** the new leader had the resent instruction after 103 to 104 ms and committed it 72 to 83 ms
later. Its first task split every waiting instruction before it sent any, which took 48 to 78 ms in five of six
failovers here and in the run below. `762a121` splits them in turns.

**Two unplanned elections,** one during the import, followed stalls of the leader's whole process for 110 and 193 ms,
with no run-queue wait and at most 10 ms stolen by the host. Trivial tasks also took 60 to 166 ms three times. A second
run, behind hubs, logged the collector, and two replicas pre-touched 2 GB:

- A stall of 217 ms matched the relocation phase of a young collection, at the heap's highest use so far. The
  safepoints took under 0.2 ms, so the first guess was wrong.
- The two pre-touching replicas started 10 and 14 s late. So the first use of memory costs 5 to 7 ms a megabyte on these
  machines, and one of ZGC's 32 MB pages about 200 ms. Neither of them stalled after its start; two of the other three did.

A start that slow is no option, and the final size is not known. `SoftHeapLimit` now makes a dispatch node's heap
resident on a background thread, up to its soft limit plus two such pages, and the node never returns that memory.

The first run was then repeated at `bf45227`. It had no unplanned election, no stall of a leader over 50 ms after
start-up, 0.4% expiries, and an acknowledgement of 108 / 295 / 322 ms. **The worst commits through the faults did not
improve: 268 and about 175 ms.** Detection takes 65 ms and the votes another 30. The new leader then has 40 instructions
of 40,000 setpoints each, 69 rosters and their feeds, in code that the warm-up ran for only 2,000 batteries. Its first
task still took 29 and 43 ms, and later ticks 14 to 21 ms. Without a fault, reaching the leader and committing already
take 26 to 59 ms at p90 through these tunnels, so 95 ms plus that leaves no room under 135 ms at this size.

## Failover between hosts

At `1effb75`, checked runs had worst commits of 185 ms at 1,000,000 and 177 ms at 180,000. The latter was the first fault,
on 4-core dispatch hosts; the second took about 125. A traced repeat had four faults, each with a leader that had never led:

| Fault | Without a leader, ms | Worst commit | Of that, from append to commit | The leader's tasks over 3 ms until then |
|---|---|---|---|---|
| Pause | 90 | 144 | 82 | 22 |
| Kill | 80 | 122 | 40 | 23 |
| Pause | 86 | 117 | 29 | 18 |
| Kill | 78 | 93 | 14 | 4 |

These commits exclude 2 to 4 ms for the answer. The floor is the 60 ms timeout and three rounds of about 5 ms. The first
failover of a cluster is the slowest in every run, and no long task of the leader explains it. Each later one is
faster although its leader is just as new, which points to the followers, gateways and api nodes running their
change-of-leader code for the first time. That guess was wrong: [failover-between-hosts.md](failover-between-hosts.md) has the
trace and the changes. On one machine, nine failovers took 84 to 99 ms.

## What would stop 20,000,000

These are extrapolations from the runs at 2,000,000 in [leader-thread.md](leader-thread.md), in the order in which
they would be met.

1. **Stated limits.** A fleet has at most 10,000,000 batteries, a cluster 1,000 gateways and 32 shards, and a snapshot
   2 GB. A battery takes 80 bytes of it, so the fleet and a day of outcomes would not fit. Restoring the fleet alone
   would take 20 to 30 s, and importing it five minutes.
2. **The leader's work for each battery.** Splits, checks for re-splits, delivery records and the replication of their
   entries take about 12% of its node thread at 2,000,000, so more than all of it. A fleet-wide entry would be 7.5 MB
   and take about 80 ms to commit. The remedy is a dispatch journal for each group of regions, or entries that hold
   one ratio for each region.
3. **Messages for each gateway.** At 110 gateways the three link threads use 0.7 cores, and the node thread 13% more
   than at 10. Both would saturate at 500 to 600 gateways, and one connection for each battery needs over 1,000. Relays
   would have to aggregate grants, fences and reports. With hubs, 80 gateways would do.
4. **Gateway cores.** At the measured 56 to 68 cores for a million connections, about 1,200. Hubs need about 50.
5. **Fleet-sized files.** Every bundle would carry about 830 MB of enrolments.
