# Gateway I/O

[gateway-cost.md](gateway-cost.md) has the later design, with batches and prefetching.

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

## Second round: a nested epoll set, and BoringSSL without its engine

The sections above describe the gateway up to `2ce7194`. Commit `be0af20` changed four things.

- `StreamPoller` keeps the batteries' sockets in their own epoll set and reads at most 48 in a turn. That
  fixes a receive livelock ([bugs/collected-gateway.md](bugs/collected-gateway.md)), and node links no longer queue behind
  batteries. Above 4,000 events a second it is polled by a timer, which replaces `CoalescingIoHandler`
  and its sleep on every event loop.
- `TlsSession` calls `SSL_read` and `SSL_write` directly. It reads one private field of Netty's engine.
  Installing a new BIO needs only public methods, but would leave the engine with a dangling pointer.
- Clients share a timer wheel. Their reports were due in steps of 10 ms of the same clock, so all
  simulator threads were busy at the same moments.
- A PUBACK waits until its reading is 1.25 to 1.55 s old, and up to 200 ms more during a fan-out. With
  1.65 s as the upper end, `reading_ack_ms` p99 was 2,022 ms on field links.

Three alternating runs at full scale, `stress --no-link-delay --duration-s 15 --warm-up-s 8 --period-s 5
--seed 7101`. The host was busy during the first pair. Each process had other JVM options (below), and one
of them wasted 1.8 cores in every run. The four changes were not measured separately.

| | Before | After |
|---|---|---|
| Gateway thread with ZGC, user s | 3.54, 3.21, 3.56 | 3.81, 2.75, 2.55 |
| The same, kernel s | 4.61, 4.12, 4.09 | 4.52, 4.04, 4.01 |
| A simulator's two threads, user s | 4.54, 4.23, 4.49 | 4.14, 3.15, 3.07 |
| The same, kernel s | 6.38, 6.06, 5.99 | 7.29, 6.43, 6.24 |
| Regional delivery p50 / p99 ms | 326 / 793, 264 / 592, 285 / 610 | 282 / 758, 233 / 525, 229 / 589 |
| Fleet-wide | 525 / 743, 539 / 783, 564 / 781 | 546 / 886, 463 / 642, 434 / 760 |
| Acknowledgement | 26 / 113, 22 / 50, 22 / 63 | 26 / 290, 19 / 60, 18 / 59 |
| Received but not applied | 0.9%, 1.8%, 0.9% | 12.5%, 3.6%, 4.7% |

### What gained nothing

All gateways of a run carry the same load, so one run compares twelve variants. Seconds of the gateway's
thread, user plus kernel, in the second and third run:

| Variant | Thread s | Other threads s | Memory MB |
|---|---|---|---|
| ZGC, with each batch's Java and native state prefetched | 6.79, 6.56 | 0.9, 0.7 | 572, 578 |
| Without the native prefetch, which called BoringSSL's getters in a loop | 6.61, 6.57 | 0.8, 1.0 | 551, 558 |
| **Without any prefetch** (kept) | 6.74, 6.63 | 0.8, 0.8 | 575, 565 |
| Huge pages for `malloc` | 6.70, 6.49 | 0.9, 0.8 | 636, 629 |
| Generational Shenandoah | 6.86, 6.68 | 1.4, 1.0 | 739, 779 |
| That, with compressed pointers and compact headers | 6.83, 6.67 | 1.4, 1.6 | 695, 744 |
| That, with huge pages for `malloc` and `UseSystemMemoryBarrier` | 6.90, 6.75 | 1.2, 1.2 | 749, 743 |
| Shenandoah without generations, at the same soft heap limit | 7.52, 7.56 | 27, 27 | 510, 508 |

**Wrong guess:** that prefetching would hide most cache misses. In a profile on a shared machine it took
Java's share from 27.1% to 23.7% and BoringSSL's from 15.8% to 17.8%. It is in `be0af20`.

**Wrong guess:** that Shenandoah's heap gets huge pages by `-XX:+UseTransparentHugePages`. It got none
until it was fixed at 512 MB and pre-touched. With all of the options above the thread then took 5.41
instead of 5.75 s (shared, one run), in 838 instead of 529 MB, which the memory target does not allow.

### The kernel again

A C program with two pinned processes and 12,000 connections cycled through the three exchanges
(shared; µs on the gateway's side + the battery's):

| Variant | Setpoint and confirmation | Report alone | PUBACK alone |
|---|---|---|---|
| BBR, three runs | 15.0-15.2 + 15.8-17.3 | 3.1-3.4 + 13.4-13.9 | 11.2-11.7 + 3.1-3.3 |
| Reno, five runs | 14.2-15.6 + 14.6-16.0 | 3.0-3.3 + 12.7-13.4 | 10.3-12.7 + 2.9-3.8 |
| Reno, nested epoll set | 14.6, 14.8 + 15.9, 16.0 | 2.9, 2.9 + 12.8, 12.5 | 11.9, 10.7 + 3.3, 2.9 |
| Reno, edge-triggered | 14.7, 14.7 + 14.8, 15.4 | 2.6, 2.5 + 12.4, 12.4 | 11.0, 11.7 + 2.7, 2.5 |
| Reno, the battery clears `TCP_QUICKACK` after a report | 13.7, 12.8 + 15.9, 15.0 | 3.3, 3.1 + 13.0, 13.3 | 11.8, 9.3 + 3.3, 2.7 |
| That, and the gateway clears it after a write | 15.6, 14.4 + 16.6, 15.1 | 3.4, 3.2 + 14.4, 13.2 | 12.5, 12.5 + 3.5, 3.0 |

Only the battery's `TCP_QUICKACK` is used: the setpoint's TCP acknowledgement then travels with the
confirmation. A battery-second has an estimated 0.72 setpoints, 0.62 separate reports and 0.5 separate PUBACKs.
At these prices that is 7.0 cores of kernel time for both ends of 180,000 connections, and 7.4 were
measured. Of the gateway's thread, 58% is now kernel, 25% Java and 15% BoringSSL.

### Memory

Four gateways with 15,000 connections each, in one run. The live heap is 70 MB.

| Variant | Resident MB |
|---|---|
| Default, with native memory tracking | 595 |
| `ZUncommitDelay=5` | 537 |
| That, and a soft heap limit of 176 MB, which leaves hubs too little | 492 |
| **`TrimNativeHeapInterval`** (kept); a trim took 3 to 51 ms of its own thread | 484 |

### Hubs

Regions were sent one after another, so a write carried about 25 of a hub's 1,000 setpoints, and one of a
hub's 10. Sessions lie in memory in slot order, so each was also a cache miss. Now, when several regions
are due, the first write to a hub takes the setpoints of all of them. Four gateways with 75 hubs of 1,000
each and 4,000 instructions a minute, side by side on 8 shared cores:

| Variant | User s | Kernel s | Setpoints in 15 s | Age when sent, p50 ms, by 5 s |
|---|---|---|---|---|
| Region by region | 3.61 | 1.20 | 1.69 million | 167, 160, 117 |
| That, reading the clock once for each message | 3.56 | 1.33 | 1.67 million | 181, 174, 150 |
| **Hub by hub** (kept) | 2.59 | 0.42 | 1.91 million | 113, 105, 79 |
| That, reading the clock once for each message | 2.59 | 0.46 | 1.95 million | 115, 111, 78 |

With 2,000,000 batteries and 6,000 instructions a minute, two runs of `0107899`, which also has other
changes, gave 4.75 and 4.76 gateway cores instead of 8.1. Delivery p99 was 146 and 148 ms regional, and
202 and 199 ms fleet-wide.

### Turn length behind hubs

At 2,000,000 batteries, a fence waited for the gateway's current turn. Three things made a turn long: the availability
scan of about 20,000 sessions every 100 ms, slices of up to 3,000 setpoints, and a batch of 48 sockets with 1,000 records
each. The scan now runs in slices of 2,048 sessions, a slice ends after 1,000 setpoints, and reading ends after 0.7 ms.
One run each, as p50 / p90 / p99 in ms:

| | The last gateway reads the fence, after the commit | Gaps over 10 ms between two polls |
|---|---|---|
| Before | 1.9 / 8.3 / 16 | 35 in 25 s |
| After, with slices of 2,048 | 0.3 / 2.2 / 9.6 | None in 45 s |
| In the same run, slices of 1,000 (kept) | 0 / 1.3 / 3.5 | |
| Slices of 400 | 0 / 1.4 / 8.6 | |

## Returning to a gateway

After a restart, a gateway stayed empty. It could have been filled by disconnecting batteries from the
others, but each would be offline for up to a second, and with twelve gateways only one move in eleven
would reach the empty one. Instead a client retries its preferred gateway every 30 to 150 s, and keeps the
old connection until 4 s after it has attached. The leader takes the better of two gateways' states, so
no server changed. With 2,700 batteries and one of three gateways killed, the gateways had 1,064, 1,065
and 1,064 open files 160 s later. No battery was journaled as offline, and there was no violation.

## Not tried

- TLS records in the kernel, or in Java with exported keys, would remove up to 15% of the thread's time.
  Netty's BoringSSL binding offers neither, and a record layer of our own is not worth its risk.
- Reading confirmations only after a fan-out would shorten the gateway's pass by about a quarter. It would
  falsify round trips and delay the next barrier, and on one machine the simulators could not follow.
