# Losing a site

A trial with 27,000 batteries in three sites lost one without a violation, but showed two faults. 7% of the fleet was away for 31 s,
and one more restart stopped dispatch until the site returned.

## Sites in the topology

`[sites]` maps names to hosts, beside `[hosts]`. Nesting hosts under sites would have given two spellings of one topology.
`cluster init` refuses an unsafe layout, but `cluster update` only warns: a rebuild onto the two surviving sites is unsafe by this rule, and necessary.

## A restart without the site

Every start recovers from a quorum that excludes the replica itself. Three survivors of five give it only two peers.

| Option | Verdict |
|---|---|
| Lower the quorum after a timeout, or trust a clean-shutdown marker | Rejected. A backup holds the marker too, so either trusts an old disk automatically. |
| Shrink the membership to the survivors | Rejected. It needs membership changes, and a shard of two still stops at a restart. |
| `restore` | It works, but stops every node and ceases the fleet. It remains the answer for a doubtful disk. |
| On request, skip the recovery, as plain Raft does | Safe if the administrator is right, with no protection otherwise. |
| **On request, count the replica in its own quorum** | Chosen. It still copies what its peers hold. Each commit since the loss is on every survivor, so after one such commit a single wrong assertion loses no entry. |

The request is a call to the running process, and not a flag or a file, so it cannot be left behind for the next start.

| `models/recovery.pml` with assertions | States | Result |
|---|---:|---|
| 5 replicas, 1 restart | 926,677 | Safe |
| 5 replicas, 2 restarts of one voter | 3,083,390 | Safe |
| 3 replicas, 3 restarts | 20,448,950 | Safe |
| An old disk may be asserted | 450,617 | Counterexample |

**The record.** A dispatch entry that the command submits afterwards is lost if the command dies, and a shard may resume while
dispatch cannot commit. A consensus entry in the middle of a term would take an index that the state machine has predicted. So the assertion
precedes the replica's vote, and the winner puts it in its term's first entry. With a bare majority every survivor votes, so that is
the first commit. A running leader that gets an assertion starts a new term. A replica that crashes between the request and that commit leaves only its log line.

The first version confirmed an assertion only in answer to a peer's notice. A resumed replica that won the election never learned its own entry's index;
the test with five replicas and one restart found that.

**The rebuild** needed no new mechanism. Empty replicas answer no recovery request, so two can start together, and
[installations](node-identity.md) keep the old machines out. `SiteLossTest` does all of it under load.

## Reconnection

The 31 s had two parts: the 6 s response timeout, and then a random choice that was often another gateway of the lost site, with a 20 s handshake timeout.

| Option | Verdict |
|---|---|
| A shorter response timeout | Rejected. A shard's outage delays PUBACKs on all gateways, and would disconnect that shard's whole fleet. |
| A ping after 2 s of silence | Rejected. PUBACKs are batched for 3 s, so it would add a read and a write for each idle battery. |
| **A ping after 3.25 s, and a second connection 1 s later** | Chosen. A healthy link sends nothing more. The first connection stays until the handshake ends, and a client does this once in 30 s at most. The PUBACK phases already spread detection over 3 s, so there is no backoff. |
| A shorter handshake timeout | Rejected. An overloaded gateway would never finish one. |
| Sites by address prefix, or in a new protocol record | The first is a guess, and the second is unknown before the first connection. |
| **Sites by host name** | Chosen. Resolved addresses keep their name, and with literal addresses it still avoids the failed host. |
| TLS resumption on any gateway | [Prototyped and not kept](#tls-resumption). |
| Running batteries first | Not built. Without a backoff it can only delay the idle ones, and a running battery holds its setpoint for 15 s. |

One run each of `pause,site` for 35 s, with 9,000 batteries on 8 contended CPUs. The machine was busier during the first, and the second build also
batched PUBACKs. The two changes were not measured separately.

| Client | Reconnection p50, p99, maximum | Disconnections | `non_delivery_percent` | Violations |
|---|---|---:|---:|---:|
| Before | 10.4 s, 32.0 s, 33.4 s | 3,000 | 9.8 | 0 |
| After | 3.7 s, 5.4 s, 9.6 s | 3,000 | 4.6 | 0 |

The p99 misses the target of 5 s. Detection takes at most 4.25 s on a fast link, and 1.5% of the links take up to 1.5 s a round trip, so those probably set it.

One more run for each firmware had three faults, and no violation:

| Fault | Measure | Current | Released |
|---|---|---|---|
| `pause,gateway,1000` | Disconnections, of 1,500 batteries | 2 | 0 |
| `partition,site,15000` | Reconnection p50, p99, maximum | 9.2 s, 10.5 s, 12.5 s | 9.3 s, 11.7 s, 12.7 s |
| `kill,all,25000` | From the first battery's return to 99%; to all | 31 s; 52 s | 32 s; 35 s |

The last two miss their targets. In a partition the gateways answer pings. Treating a PINGRESP without a PUBACK as silence would
shorten that, but must first be shown harmless in a shard's outage.

**Wrong guess:** that the 30 s backoff dominates a restart, so that retrying refused connections every 8 s would fix it. That gained nothing here, and the last
battery was later. Another run of current firmware, stopped before its check, took 25 s for all. The fleet's first connection
also takes about 20 s, with 23 cold processes on 8 CPUs, so CPU is the likely limit. It needs a run on separate machines.

## A site that batteries still reach

A gateway that is cut off from the other sites cannot ask its peers whether they are healthy, but its batteries can.

| Option | Verdict |
|---|---|
| Treat a PINGRESP without a PUBACK as silence, or withhold the PINGRESP | Rejected. A gateway that loses its grant releases all batched PUBACKs after 0.5 s, so its clients would all move together, after 4.75 s. |
| Disconnect without asking | Rejected. Every loss of the dispatch quorum would stop the readings too. |
| **A `failover` record, 200 ms after the port closes** | Chosen. In a common outage every port is closed by then, so a client pays two refused TCP connections and stays. It answers a status, so the report phases spread it. |

With 9,000 batteries holding one level, `partition,site` now takes 4.0 s, 5.0 s and 6.7 s (p50, p99, maximum), against 9.2, 10.5 and 12.5 s
under `stress` before. That is one run, without a violation, and every region stayed between 99% and 100% of its level.

Reading the client found more. These changes were not measured separately:

- **A client failed over only once in its life.** Nothing counted down its interval of 30 s.
- A starting gateway completed handshakes and then refused the CONNECT, which also doubled the backoff. Its port now stays closed.
- A session that got a PUBACK but lasted under 30 s doubled the backoff, and the longer response timeout stayed for the whole next connection.
- Refused connections are retried within 4 s, and a slow link waits two round trips for its PINGRESP.

They did not cure a restart on one machine: with 23 processes starting on 12 shared CPUs, the first of 9,000 batteries returned after 14 s and the last after 39 s.
Regions held their level for 8 s, fell to 0 W as the leases ended, and never exceeded 104%. An overshoot needs batteries to return while the others' leases
still run; [outage-level.md](outage-level.md) has the reason, and nothing was changed for it.

## TLS resumption

The prototype is commit `112336a`. Gateways need the same session id context as well as the same ticket key; with the key alone, no session resumed on another gateway.

| CPU time of one handshake in memory, in rounds of 3,000 after the first; both ran together on a busy machine | Gateway | Client |
|---|---|---|
| Full | 0.90 to 1.02 ms | 0.82 to 0.99 ms |
| Resumed on another gateway | 0.41 to 0.59 ms | 0.51 to 0.74 ms |

**Wrong guess:** that it would be three times cheaper. It saves about 40%, since the key exchange and the engine's set-up remain. Its effect on a whole site loss or on F2 was not measured,
and neither were that commit's simpler versions of `RecoveryGate`.
It was not kept, because that gain needs three more mechanisms. A shared key lets one stolen gateway forge any battery's session, so revoking a node must replace the key.
Tickets are issued only at a handshake and last at most a week, so long-lived connections must reconnect to renew them. And keys that are never stored do not survive a restart of all nodes.

## Separate machines

Each figure is one run on virtual machines, with TLS and field links. Traffic crossed user-space tunnels, and processors differ by up to a factor of two.

At 180,000 batteries, each site had two 8-core hosts for replicas and eight 4-core hosts with one gateway each, with 8 ms between sites.
Twenty simulators and the operator had hosts of their own. The build was `112336a` with its switches off, the load `stress`, and the check used `--clock-error-ms 8`.
In the second run the hosts withheld 10 to 15 of the 232 cores, and one clock sample had a bound of 9 ms.

| The leader's site, or all | Partition for 20 s | Power loss for 17 s | Then a power loss of all nodes |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| Refused instructions | 0 of 1,680 | 0 | 560 during the outage, and 1 for capacity after it |
| Worst acknowledgement, ms | 450 | 366 | 1,070 after the restart |
| Without a leader, ms | 175, with a split vote | 92 | |
| Reconnection p50, p99, maximum | Not recorded; the longest `hold_overrun_ms` was 14,776 | 3.9, **27, 42 s** from the fault | 2.2, **28, 59 s** from `cluster status` showing all ready |
| Power error in the seconds from the fault, % | 61, 60, 70, 58, 33, 30, 23, 12 | 29, 67, 40, 57, 24, 12 | 0 for 9 s; 100 after 14 s; as usual when all were ready |

The power error is the sum of the regions' absolute errors over the sum of their absolute levels. Under `stress` it is 0% to 20% in most seconds without a fault, because levels change every 1.2 s.
The partition could not be timed to a burst, so 12 s of instructions were sent evenly in the 4 s around it. For the power loss, the processes were stopped in the middle of a burst, and
their hosts lost their network and unsynced writes in the next 3 s.

**The reconnection targets are missed.** 90% of the lost site's batteries were back after 8 s, and 98% of the fleet 15 s after the restarted cluster was ready.
The probable cause of the first tail is one gateway whose host withheld 1.6 of its 4 cores. It alone was still busy with handshakes 9 to 21 s after the fault, and 2,600 batteries
returned together when their 20 s handshake timeout ended. A client now [tries a second gateway](bugs/stalled-handshake.md) without abandoning the first.

### 2,000,000 connections: a failure

Commit `51fba23` had 168 gateways, four shards and 6,000 instructions a minute, with no added delay between sites. Each of 56 hosts with 8 cores ran one gateway of each site and
two simulators, so battery traffic stayed out of the tunnels. One site's processes were stopped, and its four replica hosts lost power. The check used `--clock-error-ms 10`.

| Measure | Result | Target |
|---|---|---|
| Server cores before the fault | 101: gateways 92, of which compilers 13. Another run, without instructions, took 59 | 50 |
| Worst acknowledgement before the fault | 1,293 ms | 500 |
| Changes of leader in the 9 s before the fault | 7, of which 3 were handovers because the api nodes did not hear the leader | 0 |
| Refused instructions | 2,811 of 4,520: nearly all from 2 s after the fault to the end, 28 s later | 0 |
| Violations | 29 `P1_UNSENT` | 0 |
| Readings acknowledged, and counted | 193,250,533 | |
| Batteries that reconnected; p50 and maximum | 1,080,000; 40 s and 68 s | 667,000 |

Leadership was unstable before the fault, and had just moved to a surviving site. After the fault, that leader's node thread was busy or paused for up to 2.7 s at a time. The gateways then evidently had no grants and closed their ports, since almost no
battery returned until the load ended. Without instructions, the same fault caused one election of 72 ms and no logged stall.
No profile was taken. During the stalls the node thread ran for only 0.37 cores and the collector for 0.60, the keepalive thread stalled too, and the host withheld 1.7 cores. That resembles the
[first use of memory](separate-machines.md#a-trace-at-1000000) on these machines. With three of five replicas left, the other two could not elect a successor without it.
Gateways also logged 26 failures of `accept` at the limit of 20,000 open files.
