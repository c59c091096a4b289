# The reconnect storm at the gateway

## Problem

50,000 batteries reconnect at once with 1,200 readings each. Their backlog should drain in 30 s, TLS
handshakes included, without dispatch or live readings noticing.

## Backlog

| Option | Verdict |
|---|---|
| TCP backpressure: stop reading a connection | Rejected. Its confirmations would wait too, and with them the barrier. |
| One unacknowledged batch for each connection | Rejected. A gateway would still get 5 million readings at once. |
| Explicit credit, in order of request | Chosen. It costs two small packets for 2,000 readings, and bounds both memory and the node thread's work in each 20 ms. |

## Handshakes

Handshakes run on their own threads, and the socket then moves to the node thread. A profile of a
connecting fleet showed more time in Java, mostly the JDK's ECDSA check of the client's certificate,
than in BoringSSL's whole handshake.

| CPU for one mutual TLS 1.3 handshake, in memory (shared machine) | First 2,500 | After 5,000 |
|---|---|---|
| Gateway, JDK provider | 1.87 ms | 1.11 ms |
| Gateway, AWS-LC provider | 1.32 ms | 0.70 ms |
| Simulated battery, either provider | 1.3 ms | 0.6 to 0.7 ms |

The provider is one library call, and certificate validation stays the JDK's. Handshake threads also run
at lower priority; that was not measured alone. Session resumption would skip the certificates, but the
simulator disables it: after a power cut, batteries have no tickets.

**Wrong guess:** that the cheaper handshake would shorten start-up. Connecting 180,000 batteries took 55
to 85 s before and 62 s after. In that run a gateway spent 18 core-seconds on handshakes, 13 on JIT
compilation and 21 serving the batteries already connected. A simulator spent 35 on its side of the
handshakes and on issuing certificates.

## Memory

Asking the TLS session for the peer's name kept the parsed certificate alive, about 3.5 KiB a connection
in a heap histogram. The gateway now parses a copy and keeps the serial number. 18,000 connections then
hold 86 MB of heap, so a gateway's soft heap limit is 256 MB instead of 512.

## Result

Two full runs on one quiet 32-core machine, before the provider and priority changes, with field links
and a 2 s leader pause earlier in the run:

| | Run 1 | Run 2 |
|---|---|---|
| Violations; refused instructions | 0; 0 | 0; 0 |
| Readings acknowledged, and counted | 75.9 million | 74.6 million |
| Drain | 33.8 s | 30.2 s |
| Live `reading_ack_ms` p99 | 5.2 s | 4.3 s |
| Cores: gateways, simulators | 11, 12 | 11, 12 |

The results are exact, but the time is at or just past its target and live readings do notice. The
probable cause is CPU: both ends of every handshake share the machine with a load that already fills it
during bursts. That was not isolated.
