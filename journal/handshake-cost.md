# What a returning battery costs

## Problem

After the loss of a site at 2,000,000 connections, 99% of the lost batteries needed 33 s to return, against a target of 15. Each one-core gateway served
11,900 batteries and got 5,950 more. Its handshake threads waited for the CPU throughout, so the time is the cost of a connection divided by the spare share of the core.
On a typical host that was 1.2 ms: 0.85 for the handshake, 0.15 for the collector, 0.14 for the compiler and the rest for the session.

## The floor

One process accepted 18,000 connections on one CPU, from clients on three others, with 1,500 in progress. The machine was busy, so only shares and ratios count.
These are shares of the handshake threads after the changes below.

| Part | Share | Avoidable |
|---|---|---|
| ML-KEM-768: parsing the key, and encapsulation | 19% | Only by a downgrade |
| X25519: one key and one derivation | 13% | No |
| P-256: the certificate's signature, the client's, and the gateway's | 28% | Only by resumption |
| BoringSSL's messages, key schedule and allocations | About 12% | No |
| Parsing and checking the certificate in the JDK | 8% | With our own DER parser |
| Netty's channel and the kernel | About 20% | A third of it, with our own acceptor |

Cryptography alone is 60%, so a handshake is within twice its floor. On healthy hosts it now takes 0.5 to 0.7 ms.

## Changes

| Change | Measured alone |
|---|---|
| `TlsServerHandler` drives BoringSSL without an `SSLEngine`, and `DeviceCertificateValidator` replaces the search for a path | For the last 6,000 connections, one run each: the whole process 1,194 to 998 µs, of which handshake threads 972 to 887, C2 144 to 57 and the collector 50 to 27. Garbage 49 to 24 KB. Resident memory 20 to 10 KB a connection |
| C2's thresholds are 2,000 invocations instead of 5,000, whatever its queue, and no code is flushed | C2 had compiled 160 methods in the storm, on 0.09 to 0.14 of the core. Nearly all run once for each connection or each tick, and none was a recompilation. With the options, a gateway had compiled for 1 to 2 CPU-s more before the fault |
| A simulator leaves descriptors for its failovers | See below |

**Half of the failovers had failed in the benchmark.** The lost batteries arrived in two waves, at 1 to 4 s and at 6 to 8 s. A simulator held 17,850 sockets under a limit of 20,000, and a
failover keeps its first socket. With 11,900 for each simulator, all arrive in the first wave. The client had not reported failed failovers, and now does. This was a fault of the benchmark, so
comparisons with earlier runs overstate the product's gain.

**Wrong guesses.** That the second wave came from a closed port: the port was open. That the engine and the path search were a third of a handshake, as an older profile suggested: they were a sixth.

## Result

`bench --workload stress --scale 0.198 --regions 330 --gateways 3 --shards 1 --instructions-per-minute 6000 --event 6000,pause,site,29000` gives each gateway the load of the full-size run.
Each had one CPU of a 32-core EPYC machine, and the rest of the cluster and the simulators had 13. Four other clusters ran on the remaining 16. Both builds had three simulators, and
stopped before the audit. The runs alternated.

| | `19f9d706` | With all changes |
|---|---|---|
| Seconds for which the machine's CPUs waited for their host | 729; 47; 0.4 | 234; 0.6; 0.8 |
| Reconnection p50, s | 13.2; 11.5; 7.5 | 9.2; 6.8; 5.7 |
| Reconnection p99, s | 25.4; 19.3; 12.5 | 18.7; 11.6; 10.3 |
| A gateway's handshake threads up to then, CPU-s | 19.3; 14.7; 15.3 | 14.7; 11.9; 12.1 |
| C2 in the storm, cores | 0.11; 0.13; 0.12 | 0.10; 0.09; 0.06 |

Only the last old run and the last two new ones had a steady host, so the gain is about an eighth. The thresholds halve C2's share at best, because a process that is one minute old is still compiling other code.

## Options that were not built

| Option | Gain | Why not |
|---|---|---|
| Tickets under one key for all gateways | 40% of a handshake, [measured in a prototype](site-loss.md#tls-resumption) | A stolen gateway could forge any session until the key is replaced. And BoringSSL issues tickets only at a handshake, so a connection that is weeks old has none. Only a benchmark's young connections would gain |
| A daily handshake with a standby gateway, for a ticket under that process's own key | The same 40%, without a shared key | It needs new firmware, doubles a fleet's first connection, and is lost when the standby restarts. The key exchange remains, because a refused ticket must not leave a session without ML-KEM |
| X25519 alone in a storm | 19% | Whoever causes a storm would downgrade every session |
| A table for the authority's key, so that its signatures need no doubling | 11% | No library offers it natively, and we write no cryptography |
| More weight for handshake threads | | It comes out of the node thread, for which acknowledgements wait |
| Earlier detection than 1.25 to 4.25 s | None | The core is busy from the first arrivals on |

## What stands in the way

With the first change alone and enough descriptors, at 2,000,000 connections, half of the hosts had 99% of their batteries back after 14 s instead of 17, and nine tenths after 25 s as before.
The hosts differ between runs. The last ones had lost 2 to 4 of their 8 cores to other tenants. On two of them, the two gateways' node threads took 1.0 cores and their handshakes got 0.3 to 0.6,
while being runnable for most of the time. **The tail is spare CPU.**

That set-up gives each battery only the gateways of its own host. In a real fleet, a full queue closes the port, and a second handshake goes to any other host, so healthy hosts would take the excess.
