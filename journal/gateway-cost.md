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

## Each change

| Change (shared, one run each) | Without | With |
|---|---|---|
| Prefetching whole chains, and polling every 5 ms while no barrier waits; node thread, µs | 22.4 | 18.7 |
| Then stages, and one level of references at a time | 23.5 | 22.6 |
| Behind hubs of 1,000, prefetching 64 sessions ahead of their statuses | 1.96 | 1.75 |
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

## Wrong guesses

- That one prefetching method for each connection would do. Following a chain of five to its end took 1.4 µs for the TLS sessions alone, and a pass for each level about 0.6.
- That `MemorySegment` costs nothing. Under the gateway's [inlining limits](jvm-tuning.md) its checks are calls: 600 ns for 10 lines, against 75 with Netty's `PlatformDependent.getLong`.
  That undid the whole gain until a profile showed it.
- That huge pages for `malloc` (`glibc.malloc.hugetlb=1`) or `UseSystemMemoryBarrier` would help. Neither changed the profile. The latter gave 20.6 µs against 20.2.
- That allocation matters. A report still allocates its field reader and its `StatusExtension`, but without handshakes G1's threads took 3 to 4 ms a second.
