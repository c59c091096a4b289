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
