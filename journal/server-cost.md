# The servers' cores and memory after the sparse split

## Problem

`stress` should need 4.4 server cores and 10 GB, and F2 should drain in 15 s. After the sparse split it took 8.6 cores and
14.7 GB. In a profile of one gateway with 18,000 connections, 39% of the samples were in `send`, mostly for PUBACKs.

Figures are from 32-core virtual machines, with 180,000 TLS connections and seed 1. Their hosts were busy: the same code took
9.8 to 10.1 cores there, and two `stress` runs on the busiest had a delivery p99 of about 1 s. So compare within a table only.

## Result

`bench --workload stress --duration-s 30 --period-s 30`, two runs each, in the order after, before, before, after. None had a violation.

| | Before (`f29f1ab`) | After | Target |
|---|---|---|---|
| Server cores | 10.1, 9.8 | 7.2, 6.8 | 4.4, **missed** |
| Of that, gateways | 7.9, 7.6 | 4.9, 4.8 | |
| Memory, GB | 15.2, 15.2 | 12.1, 11.8 | 10, **missed** |
| Acknowledgement p50 / p99, ms | 9.4 / 37, 6.4 / 46 | 6.3 / 32, 5.4 / 53 | |
| Delivery p99, ms | 385, 361 | 312, 315 | |
| Reading acknowledgement p99, ms | 1,707, 1,716 | 3,756, 3,748 | 4,000 |

## Each change alone

All twelve gateways carry the same load, so one run compared the variants. Cells are ms of the node thread in each second.

| Variant | User | Kernel | Kept |
|---|---|---|---|
| One PUBACK a write | 247 | 345 | For firmware without the feature |
| **Three a write, at a deadline** | 223 | 196 | Yes |
| Three a write, in reply to a report; the basis of the rows below | 213, 222 | 231, 247 | No |
| Polling every 2 ms; every 4 ms, instead of 1 | 207; 208 | 210; 219 | No: 7% for later confirmations |
| Netty's `SSLEngine` instead of `TlsSession` and its private field | 251 | 205 | No: 15% more user time |
| Reno instead of BBR | 219 | 228 | No |
| The compiler's default trap limits | 215 | 211 | Undecided: their purpose is latency, which this does not measure |
| No yield | 218 | 232 | Undecided, likewise |
| Compact object headers | 218 | 214 | No: 20 MB, within the spread |
| **A heap floor of 128 MB**, and uncommitting after 10 s | 216 | 226 | Yes: 430 MB against 490 to 580 |

**Wrong guess:** that writing in reply to a report would be cheaper, because the connection is then in the cache. Writes
at a deadline come in batches, which probably saves more by waking the receiver less often.

**Batching is opt-in,** by a bit of `extended_status`. A client that sends one message at a time would otherwise have its
statuses and confirmations delayed by 2 s. Detecting such a client needs at least one such delay on each connection. Released firmware's failure
detection also stays exactly as it was, and its fleets gain nothing.

Two mechanisms were deleted without being timed alone, and `f29f1ab` has both. `FlushAdvance` defended a limit of 2 s for PUBACKs, which is now
4 s. Polls of 200 µs after a write served only links without delay.

## Heap floors

| Role | Floor, MB | Resident MB of all its nodes | Collector cores |
|---|---|---|---|
| api | 256; **128** | 1,040; 580 | 0.02; 0.05 |
| dispatch | 512; **256**; 192 | 3,790; 2,350; 2,330 | 0.06; 0.08; 0.12 |
| metering | **256**; 128 | 1,610; 1,460 | 0.06; 0.41 |
| gateway | 256; **128** | 6,550; 6,110 at the peak, and 5,650 later | 0.17; 0.16 |

All but the first values of api, dispatch and gateway also trim the native heap and start with a heap of 64 MB. Each of the 28 JVMs has about 100 MB
of class archive and libraries resident. That is 2.8 GB, so 10 GB most likely needs fewer processes, which the benchmark's limit of 20,000 open files prevents.

## The floor of the cores

| Part of the 6.8 cores | Cores |
|---|---|
| Gateway threads, kernel | 2.0 |
| Gateway threads, user: about two thirds Java and a quarter BoringSSL | 2.1 |
| The other 16 node threads; 0.76 with a tenth of the fleet | 1.0 |
| Compilers, in processes that are two minutes old | 0.8 |
| Collectors, disks and links | 0.8 |

The kernel's share and the other nodes' threads alone are 3.0 cores. The user profile is flat, and led by the first access
to each connection's objects, as in [gateway-io.md](gateway-io.md). With one report a second, 4.4 needs those objects as columns, and a warm compiler.

## F2

`bench --workload reconnect-storm --duration-s 36`, one run each, on two machines. The first also had lower heap floors outside the gateways.

| | Drain, s | Acknowledgement p99 | Delivery p99 | Longest wait for a setpoint |
|---|---|---|---|---|
| **With `RecoveryGate`** | 26.4 | 115 | 428 | 2,011 |
| Without | 23.1 | 225 | 2,380 | 9,438 |

**The 15 s are missed, and dispatch notices.** The gate costs only 3 s, so it stays. Servers and simulators used 21 of the 32 cores over the whole run, and
[handshakes](reconnect-storm.md#profile-and-roofline) still set the pace.

## Behind hubs: an open regression

`stress --scale 11.111 --batteries-per-connection 1000 --instructions-per-minute 6000 --no-link-delay --duration-s 20`, one run each.
Only the first two rows share a machine. None had a violation.

| Version | Cores that the host withheld | Acknowledgement p50 / p99 | Commit p50 | Delivery p99 |
|---|---|---|---|---|
| Pro rata, `1e9692a` | 0 | 7.8 / 21 | 4.9 | 228 |
| The sparse split | 0 | 24 / 71 | 18 | 178 |
| That, with `PackedBitmap` for results and the lower heap floors | 3.5 | 61 / 135 | 48 | 358 |
| `1e9692a` again | 3.0 | 14 / 84 | 10 | 514 |
| `b42afbf`, with simpler passes in `SetpointColumn`, and seed 31 | 0.1 | 16 / 92 | 11 | 162 |

**Acknowledgements are two to four times slower, and no run has shown a cure.** Two more runs of the new code were stopped by limits
of 220 and 240 s, without a report; complete runs took 171 to 203 s. The last row's run, of later code, completed normally.

The time is in the commit. In the third row's profile, the leader's thread had about 5,000 samples in the split, or 1.3 ms for an instruction,
and a burst brings one every 2.5 ms. Moving setpoints took 1,950, encoding them 1,650, and the two earlier passes 1,400. ZGC's
entry barriers took 1,600, clearing new arrays 450, and merging results 440.

[acknowledgement-tail.md](acknowledgement-tail.md#behind-hubs) has the later attempts.
