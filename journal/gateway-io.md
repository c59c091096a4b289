# Gateway I/O

## Problem

All servers together should serve 180,000 connections on 8 cores, or 10 with TLS, and deliver a
region's setpoints in 50 ms. The first working gateway used about one core for 18,000 TLS
connections, and its regional delivery p99 was over 500 ms.

Figures are from 32-vCPU virtual machines (AMD EPYC, Linux 7.3), over loopback. Those marked "shared"
were taken beside other work and vary by about 10%. A round trip is one setpoint written and one
confirmation read, and its cost is the CPU time of the gateway's thread.

## Roofline

A throwaway C program wrote 110 bytes to each of 14,000 sockets in slices, and read the echoes.

| Variant (shared) | µs a round trip |
|---|---|
| `send`, level-triggered epoll, `recv` | 13.6, 13.7, 14.0; `send` is 10.8 of that |
| Edge-triggered | 14.1 |
| io_uring: batched, registered files, deferred task work | 14.3, 15.5 |
| CUBIC instead of BBR | 12.9, 14.1 |
| Only 350 sockets, which stay in the cache | 9.1 |

The kernel's profile is flat: socket lookup, TCP state and file table, with no system-call entry near
the top. On loopback `send` also runs the receiver's half of TCP. **Wrong guess:** that batching system
calls with io_uring would halve the cost. It gains nothing even in C, so Netty's io_uring transport was
not tried.

At 14 µs, 250,000 setpoints a second cost 3.5 cores before any Java runs, and as much again in the
simulators. The floor also decides delivery time. A burst of `stress` reaches most of the fleet within
100 ms. A gateway with 15,000 connections needs 15,000 x 14 µs = 210 ms for that in the kernel alone,
and both ends together need 5 core-seconds, or 160 ms of all 32 cores. So 50 ms during a burst is out
of reach on one machine with a connection per battery. It needs hubs, or about 40 gateway cores.

## Design

**One thread.** Sockets, delivery and upload share the node thread, and capacity grows by processes,
which the open-file limit forces anyway. I/O threads behind queues were considered and not built:
pacing needs to know what has really been written, and each hand-over costs a wake-up (see below).

**Fewer packets.** Uncoalesced, a battery-second at 1.4 setpoints is 2.4 writes in each direction, plus
renewals. Instead the report joins a confirmation if there is one before the battery's phase in the
second. A PUBACK waits for a setpoint until its reading is 1.3 to 1.8 s old, and a renewal for up to
1 s. In 12 s at full scale, one gateway sent 136,579 setpoints and acknowledged 185,920 readings in
233,229 writes: 28% fewer than one write each. The price is `reading_ack_ms`: p50 1.3 s, p99 1.9 to
2.0 s, for a commit that takes under 0.5 s.

**Own framing for PUBLISH and PUBACK only.** Netty's codec makes a topic string and several objects for
each packet, and handles every other packet type. This was not measured alone.

## Each change alone

An echo over 14,000 connections through the product's stream classes (shared, three samples):

| µs a round trip | Plaintext | TLS |
|---|---|---|
| Netty channel and pipeline (`ChannelStream`) | 20.7, 21.2, 21.5 | 32.0, 33.1, 34.6 |
| Socket registered directly with Netty's loop (`EpollStream`) | 17.3, 17.6, 18.0 | 26.1, 26.3, 26.7 |
| The same, with huge pages for `malloc` | | 25.9, 26.8, 26.8 |

Dropping the pipeline gains 17% and 20%; the gateway as it was with one is commit `b253c51`. TLS
costs 8.7 µs, although encrypting 110 bytes takes well under one. The profile's samples fall on the
first access to each connection's objects, in Java and in BoringSSL alike, which points to cache and
TLB misses.

The whole gateway, 18,000 TLS connections (shared, one run each), in µs for each socket write:

| Change | User | Kernel | Kept |
|---|---|---|---|
| None | 17.8 | 26.5 | |
| Wake-up coalescing | 16.9 | 17.7 | yes |
| Then G1 with huge pages and compact headers, instead of ZGC | 13.5 | 16.9 | no |

**Wake-ups were the surprise.** 19% of the gateway's samples were in `_raw_spin_unlock_irqrestore`: the
receiver had gone back to sleep after each packet, and the sender paid for the interrupt that woke it.
`CoalescingIoHandler` sleeps 200 µs before polling, only above 8,000 events a second, and that share
fell to 4%. On loopback each end saves the other's CPU, so part of this gain belongs to the benchmark's
topology and will not appear between machines.

G1 was rejected because it paused for 20 to 80 ms while batteries connected, which the barrier would
add to acknowledgements. ZGC cannot use huge pages on these machines, where they are off for shared
memory.

At full scale (180,000 TLS connections, 12 gateways, no link delay, quiet machine, one run each):

| Variant | Gateway cores | Regional delivery p50 / p99 ms | `ack_ms` p50 / p99 |
|---|---|---|---|
| No coalescing (another run, same workload) | 8.6 | 299 / 793, all setpoints | 29 / 65 |
| Coalescing | 6.6 | 194 / 424 | 29 / 125 |
| Also slices of 32 instead of 96, one simulator thread instead of two | 7.6 | 233 / 803 | 28 / 237 |
| That, with compact headers and huge pages for `malloc` | 7.2 | 215 / 660 | 26 / 127 |
| Slices of 32, each simulator on few gateways | 6.2 | 181 / 437 | 31 / 118 |

A faster gateway made acknowledgements worse: it outran the simulators, whose late confirmations
expired 5 to 22% of setpoints. That was then fixed by pacing in the delivery logic. An accidental repeat
of the third variant gave 7.2 cores, so differences of 0.4 are noise. With pacing the slice does
matter: 24 instead of 96 took `ack_ms` p50 from 21 to 15-18 ms and added 10 to 70 ms to delivery p50.
Acknowledgement comes first, so the slice is 24.

Without TLS, with pacing and slices of 24, one run gave 5.9 gateway cores and 7.9 for all servers, in
11.5 GB. A write cost 4.9 µs of user and 16.5 µs of kernel time, against the floor of 14. Regional
delivery was 179 / 436 ms.

## 2,000,000 batteries behind hubs

One run on a quiet machine: 1,000 batteries a connection, 6,000 instructions a minute, TLS, no link
delay. It had no violation and no refusal.

| | |
|---|---|
| Cores: gateways, all servers, simulators | 8.1, 13.5, 7.2 |
| `ack_ms` p50 / p99 / max | 55 / 128 / 138, of which the commit is 40 / 117 / 130 |
| Delivery p99: regional, fleet-wide | 403 ms, 529 ms |
| One gateway, each second | 449,000 setpoints, 208,000 readings, 16,000 writes, 0.83 of its thread |

That is 1.3 µs for a setpoint or reading, against 19 µs with a TLS connection per battery. Two thirds of
it is user time. The profile is led by the first access to each battery's session: in confirmations,
the availability scan and readings. Sessions as columns in region order would be the next step. The
workload also spreads each hub over all 40 regions, so a write carries only 28 setpoints.

## Not tried

- TLS records in the kernel, or in Java with exported keys, would remove most of the 8.7 µs. Netty's
  BoringSSL binding offers neither, and a record layer of our own is not worth its risk.
- Touching all connections of a slice before writing any, so that their cache misses overlap.
