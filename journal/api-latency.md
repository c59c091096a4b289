# Latency of the api node and the operator client

## Problem

In a traced `stress` run at scale 0.1, client, api node and the return path took 6 of 13 ms. At 33
requests a second a method needs minutes to reach the optimizing compiler's threshold.

## Method

A real cluster with TLS and no batteries received bursts of 40 instructions of 0 W in 100 ms from
`OperatorClient`. Api nodes and client were restarted for each run, and variants alternated three times.
The 32-core machine was shared, so CPU time is more reliable than latency. It is for one instruction, over
all threads but the compiler's and the collector's. "Later" is from instruction 520 on.

At load 40 to 66, each row adding to the one above:

| Variant | First burst p99 (ms) | Later p50 (ms) | Later client CPU (ms) | Later api CPU (ms) |
|---|---|---|---|---|
| Defaults | 159, 317, 474 | 21, 21, 12 | 2.3, 2.0, 2.7 | 2.0, 1.9, 2.4 |
| Api: in-memory warm-up. Client: decode on the selector thread | 240, 310, 690 | 6.9, 6.7, 15 | 2.1, 2.1, 1.8 | 2.3, 2.2, 1.9 |
| `-XX:CompileThresholdScaling=0.05` on both | 660, 684, 1,130 | 5.9, 6.4, 8.2 | 1.2, 1.2, 1.1 | 1.0, 1.1, 1.0 |

At load 14 to 25, changing only the api node. A mistake in the script left the second api node stopped in
every other run, which affects latency but not the first node's CPU.

| Api node | First burst p99 (ms) | Later p50 (ms) | Later api CPU (ms) |
|---|---|---|---|
| Defaults | 192, 291, 158 | 10, 9.3, 7.0 | 2.5, 2.7, 2.7 |
| Only the optimizing compiler's thresholds lowered | 236, 227, 180 | 7.9, 5.0, 6.0 | 2.0, 1.9, 2.0 |
| `-XX:CompileThresholdScaling=0.05` | 405, 184, 215 | 6.9, 5.4, 4.7 | 1.2, 1.2, 1.2 |

## Decision

Api nodes scale their thresholds, which halves their CPU in the first minutes. The client does not: with
both scaled, the first burst broke 500 ms in all three runs.

## The client

The JDK's client encodes and encrypts on the submitting thread, and its 2 ms for an instruction are close to a
burst's spacing of 2.5 ms. After an api node restarts, it also opens one TLS connection for each concurrent
request. Instructions now use Netty's HTTP/2 codec and BoringSSL on one connection for each api node; other
requests still use the JDK's client. In the runs of [thread-scheduling.md](thread-scheduling.md), with the
kernel's default scheduling, submissions were late by 2.5, 3.2 and 4.1 ms at p90 before, and by 1.6, 1.0 and
1.9 ms afterwards.

## The warm-up

`ApiWarmUp` sends instructions through TLS, HTTP and the production routes to a private listener. A listener of
its own, with a throwaway certificate authority, means that the real one needs no exception in its access checks
and no request that skips the journal. Its gain was not timed alone.

Signing a receipt during the barrier was not built. With a dedicated CPU, the time from the leader's answer to the
written response, signature included, is 0.2 ms at p50 and 0.6 ms at p99.

## Wrong guesses

- The first burst was expected to be spent on JSON, codecs and Ed25519 tables. Running those 200 times at
  start changed nothing (7 to 9 ms of CPU an instruction, against 6 to 8), so that warm-up was removed. What
  it did not cover is TLS, HTTP/2 and routing, so the first burst still took 150 to 470 ms.
- Signing the receipt was expected to dominate a warm node. Its three hottest functions are under 6% of
  the profile. The kernel is 28%, mostly thread wake-ups, and no Java method exceeds 3%.
