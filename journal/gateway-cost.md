# A gateway's cost for a battery-second

## Problem

A gateway took 33 to 35 µs of CPU for each directly connected TLS battery in each second of `stress`, and FlashMQ takes 28 to 36 for
the same reports. The target is 21, and then 15. Two rounds of local tuning ([gateway-io.md](gateway-io.md),
[server-cost.md](server-cost.md)) had found no single large item: the profile was flat, with samples on the first access to every object.

## Method

One `bench --workload stress` ran several gateways with different builds or options, so that all met the same load and noise. CPU time is from
each thread's `schedstat`, and profiles are from `perf record -e cpu-clock` with `jcmd Compiler.perfmap`. The virtual machines (Xeon, Emerald Rapids) have no
hardware counters. Figures marked "shared" were taken beside other work, where the same build varied from 17 to 30 µs between runs. **Compare within a row only.**

## The cause

Each connection is visited about three times a second: for its report, for that reading's commit, and for a write every 3 s. Between visits, 15,000 others
pass through the cache. A report then follows a chain of about 20 Java objects and 5 structures of BoringSSL, and each link is a miss in the cache and in
both levels of the page tables. Handler code is too long for the CPU to start the next miss early. In a loop that does nothing else, 10 random
cache lines took 110 ns on this machine, which is about the time of one miss.

So the gateway now works on batches. `InputBatch` makes up to 64 `recv` calls, prefetches the TLS sessions, decrypts all, prefetches the Java objects one level of
references at a time, and only then runs the handlers. `OutputBatch` and a commit's answers do likewise. Java has no prefetch instruction, so a prefetch is a sum of fields.

This keeps the objects, and every rule in them. Columns were the other design. With connections in random order, each column would be another miss, and would need the same prefetching.

## Result

`stress` with 90,000 TLS connections on 6 gateways and 20 CPUs, in the first 40 s after the warm-up. Each gateway had one variant.
The second run had the busier machine. Figures are µs for a battery-second.

| Variant, first run | Process | Node thread | Its kernel time | Wake-ups a second |
|---|---|---|---|---|
| **As committed** | 16.7 | 14.6 | 6.9 | 533 |
| Edge-triggered epoll | 16.3 | 14.2 | 6.5 | 544 |
| Reno instead of BBR | 16.5 | 14.4 | 6.5 | 553 |
| Polling every 10 ms | 16.6 | 14.3 | 6.8 | 490 |
| Deferred writes every 100 ms instead of 20 | 16.4 | 14.2 | 6.8 | 535 |
| The compiler's default trap limits | 17.3 | 14.0 | 7.0 | 541 |

| Variant, second run | Process | Node thread | Its kernel time | Wake-ups a second |
|---|---|---|---|---|
| **As committed** | 17.3 | 14.8 | 6.8 | 572 |
| Without the TLS prefetch | 19.3 | 16.6 | 6.8 | 588 |
| Without the prefetch of Java objects | 17.9 | 15.4 | 6.9 | 584 |
| Always polling every 1 ms | 18.5 | 16.2 | 6.9 | 948 |
| Without all three | 20.7 | 18.3 | 7.3 | 915 |
| Polling every 2 ms while a barrier waits | 17.7 | 14.9 | 6.8 | 584 |

The first run's variants are within the noise, and none was kept. The rest of the way from 35 is the stages, [G1 and the compiler's limits](jvm-tuning.md),
delivery's own changes, and a machine that was less than half busy.

**Released firmware,** on two gateways with 15,000 connections each (shared, one run), took 20.1 and 20.5 µs, of which the kernel 10.3, with 0.94 writes for a battery-second.
`reading_ack_ms` p99 was 1,957.

**Against FlashMQ.** `FanOutBenchmark --tls` ran both servers at the same time, each pinned to one CPU with 12,000 connections, a report each second and a setpoint
every 8 s (shared, one run). The gateway's process took **14.8 µs** for a battery-second, and FlashMQ 1.27.3 took **35.9**. FlashMQ writes one PUBACK for each report and stores nothing.
The gateway writes three together, and its figure leaves out the other roles.

## The budget, and what stands in the way

A battery-second of `stress` has about 1.1 reads, 0.45 writes and 3.3 TCP segments. The first column is from an earlier, pinned run with ZGC.

| Item, µs | Before | Now | Floor | What sets the floor |
|---|---|---|---|---|
| `send` | 4.9 | 4.4 | 3.3 | One write in 3 s, at 10 µs. On loopback, over half of that is the battery's TCP and its ACK |
| `recv`, `epoll_wait`, wake-ups | 3.2 | 2.8 | 2.3 | Misses in the socket's structures, which no program can prefetch. io_uring saved 0.5 to 1.3 in a prototype |
| BoringSSL, its prefetch and `malloc` | 4.3 | 2.3 | 1.0 | A prototype's own record layer took 1.2 with all user code, but the project would then own nonces and key updates |
| Java and the JVM: messages, delivery, node links, timers | 11.1 | 5.8 | 2 | A flat profile: no method has over 0.3. About a third does not depend on the number of connections |
| Compilers and the collector | | 2.1 | 0.2 | 1.9 is C2, in a process that is two minutes old |
| Sum | 23.5 | 17.4 | 8.8 | Sampling adds about 0.7 |

So the gateway is within twice its floor, and half of its thread is the kernel. The Java floor is an estimate. Going further needs fewer packets, which changes the
protocol or the 3.25 s in which a battery notices a dead gateway, or compiled code at the start.

[hub-cost.md](hub-cost.md) has later figures for hubs. **Behind hubs** a status and a reading take 0.65 to 0.75 µs in a single-threaded benchmark with 100,000 batteries: 0.13 for prefetching the sessions, and under
0.08 for each of 35 other methods. Default inlining or trap limits gave 0.60. Decoding each integer with one load saved 0.02, and was not kept.

**Other roles** took 1.8 cores in the first run: dispatch 0.8, settlers 0.36, metering 0.33 and api 0.28. A metering follower's thread takes 22 ms a second for 140 wake-ups,
and the compilers 0.3 cores in all. The gateway's inlining limits saved a tenth of an api node and a settler, and nothing in metering.

## Earlier steps

| Change (shared, one run each) | Without | With |
|---|---|---|
| Prefetching whole chains, and polling every 5 ms while no barrier waits; node thread, µs | 22.4 | 18.7 |
| Then stages, and one level of references at a time | 23.5 | 22.6 |
| Behind hubs of 1,000, prefetching 64 sessions ahead of their statuses | 1.96 | 1.75 |
| With 3,000 connections, polling from 1,000 events a second instead of 4,000, while no barrier waits | 27.9 | 24.5 |
| Without batched PUBACKs, pairing those that both fit in 1.9 s; two windows of one run | 27.1, 29.0 | 25.1, 28.9 |

**Uploads at common times.** A gateway sent each shard 20 uploads a second, which the leader then held for 400 ms. A message between nodes costs
50 to 100 µs, because Netty's pipeline is cold. All gateways now upload 200 and 700 ms into each second, and the leader waits 40 ms. Uploads of one batch then arrive in any
order, and a test showed that the detection of two devices with equally early clocks had depended on that order. It no longer does.

**Needless pings.** A battery that reported early in its second got four PUBACKs in a write, so 4 s of silence, and sent a PINGREQ after 3.25 s. Decoding
those alone took 0.2 µs a battery-second. No PUBACK now waits beyond 3 s after the last write.

## BoringSSL's structures

TLS records stay with the library. But its getters cannot prefetch, because each JNI call ends with a fence. That probably explains why the
prefetch of [gateway-io.md](gateway-io.md#what-gained-nothing) gained nothing. `TlsPrefetcher` therefore reads the structures itself, and discards the values. A wrong offset
could crash the process, so it works only with the one build that it knows, and a test fails after an upgrade. `objdump -d` of the library shows:

| Constant | Where |
|---|---|
| `STATE_OFFSET`, `WRITE_CIPHER_OFFSET` | The two loads before the call of `MaxOverhead` in `SSL_max_seal_overhead` |
| `READ_CIPHER_OFFSET` | The load of the context in `tls_open_record` |
| `BUFFER_OFFSET` | `BIO_get_data` |
| `SSL_BYTES`, `CIPHER_BYTES` | The argument of `OPENSSL_malloc` in `SSL_new` and in `SSLAEADContext::Create` |

No prefetch without that layout keeps the gain. One run of `stress` had gateways with about 12,800 connections each and these variants. `UseSystemMemoryBarrier` removes the fence from JNI calls.

| Prefetch | Node thread, µs for a battery-second |
|---|---|
| **The structures**; the same with `UseSystemMemoryBarrier` | 15.1; 15.3 |
| None, on two gateways | 17.0, 16.6 |
| The getters `getMaxWrapOverhead` and `bioLengthByteBuffer`, with that option | 16.7 |
| The first word behind both public pointers, and then `getMaxWrapOverhead`, with that option | 16.6 |

A getter reads only the start of each structure, and none reaches the cipher for reading. So `TlsPrefetcher` stays, for a tenth of the thread. Deleting it changes no behaviour.

## Fixed costs with 330 regions

A gateway with 12,200 connections at 6,000 instructions a minute took 18 µs of its node thread for a battery-second: sockets 38%, TLS 10%, the batteries' Java 25%, and 27% for node links, timers, regions and wake-ups.
On separate hosts and without any instruction, `send` alone was 32% of the thread, for the one write in 3 s that the protocol requires. Three changes followed. Each is smaller than the noise between runs, so only its share of the profile before is known.

| Change | Share before |
|---|---|
| A slice orders the waiting regions once, instead of searching them after each region | 3% |
| Deferred writes are in a timing wheel, instead of an array that each tick reads | 0.9% |
| A commit prefetches its connections in passes, their packet ids lie beside them, and submissions take their slots in rotation | 7% without instructions, of which only a part can go |

## Wrong guesses

- That one prefetching method for each connection would do. Following a chain of five to its end took 1.4 µs for the TLS sessions alone, and a pass for each level about 0.6.
- That `MemorySegment` costs nothing. Under the gateway's [inlining limits](jvm-tuning.md) its checks are calls: 600 ns for 10 lines, against 75 with Netty's `PlatformDependent.getLong`.
  That undid the whole gain until a profile showed it.
- That huge pages for `malloc` (`glibc.malloc.hugetlb=1`) or `UseSystemMemoryBarrier` would help. Neither changed the profile. The latter gave 20.6 µs against 20.2.
- That allocation matters. A report still allocates its field reader and its `StatusExtension`, but without handshakes G1's threads took 3 to 4 ms a second.
