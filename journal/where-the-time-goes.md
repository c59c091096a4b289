# Where the time goes at 2,000,000 connections

## The question

[Two runs](two-million-connections.md) showed that the cluster survives the loss of a site, and misses the targets for reconnection and cost. They did not show
which hosts are last and why, or what an acknowledgement waits for when nothing has failed. One machine cannot hold 2,000,000 connections, so this needs separate hosts.

## Method

The [set-up](two-million-connections.md#the-set-up) is unchanged: 66 virtual machines of 8 cores, with 168 gateways of one core each, 330 regions and 6,000 instructions a minute for 150 s.
The leader's site falls silent at 40 s, and new processes replace it at 90 s. Each second, `run_on_hosts.py` records every node's status, and each thread's user time, kernel time and
wait for a CPU. A gateway's kernel time is almost all `send`, `recv` and `epoll_wait`, so it stands for sending. Each acceptance states its stages.
The machines' speeds differ by a factor of two, and their traffic crosses tunnels with a round trip of 2 ms. A "host" below is one of the 56 with gateways.

The limits are counted as follows.

| Limit | Count |
|---|---|
| A typical acknowledgement: 7 ms | Three round trips of 2 ms (client to api node, api node to leader, leader to followers) and an fsync of 1 ms. Nothing older is in flight |
| The slowest 1%: 95 ms | The same, and 88 ms for older setpoints on field links, from [a model in which no task takes time](acknowledgement-tail.md#the-floor-with-reversals-and-irregular-bursts) |
| First connection: 10 s | 11,900 handshakes of 0.8 ms on each gateway's core |
| Gateways' CPU: 29 cores | 14.5 µs for a battery-second, which a server without Rubicell's logic takes for the same TLS traffic |
| Reconnection: 8.4 s | 2 s to detect silence, and 5,950 handshakes of 0.8 ms for each gateway, on the 0.74 of its core that 17,860 batteries leave at that cost |

## First run, at `15f45ccb`

One machine that lost 45% of its CPU in a test of 5 s was replaced, and none was left out. The hosts withheld 41 to 63 of the 528 cores. None of the 15,000 instructions was refused.
The histories were not checked. Seven hosts have no thread samples after 90 s, through a race in the sampler.

| Phase | Limit | Half; 90%; last host, or typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| First connection, paced, with the simulators issuing certificates | 10 s | 80; 134; 180 s | Not sampled | Slower machines |
| An instruction, no fault | 7; 95 ms | 106; 292 ms | Typical: barrier 71, commit 18, client and api node 17, split 0.3. Slowest: barrier 240 | Waiting for others. Half of the typical ones waited for a gateway that had nothing in flight. Three hosts that lost half of their CPU held 66% of all barriers. The slowest waited for setpoints in flight |
| Gateways, no fault | 29 cores | 81 to 103 cores. Node thread: 36; 43; 49 µs for a battery-second, and 25 on the best host | Of a gateway's core: 0.27 computing, 0.17 sending, 0.05 compiling, no disk, and the rest idle | Slower machines |
| The leader, no fault | | Tasks take up to 28 ms | Its node thread: 0.32 computing, 0.09 sending, 0.10 waiting for a CPU, and the rest waiting for requests. Its link threads take 0.74 cores, the report worker 0.41 and the collector 0.21 | |
| An instruction in the 2 s after the loss | 250 ms, one window | 136; 295 ms | Slowest: barrier 143, client 74, commit 55 | The election, and the silent gateways' window |
| An instruction during reconnection | 7; 95 ms | 168; 299 ms | Typical: barrier 128 | Setpoints queue in busy gateways |
| Reconnection of 99% of a host's lost batteries | 8.4 s | 38; 71; over 110 s, and 13 s on the best host | Of a gateway's core in the first 20 s: 0.32 computing, 0.22 sending, 0.19 handshakes, 0.11 collecting. Handshakes waited for the CPU throughout | Slower machines (correlation 0.54) and withheld CPU (0.59). Then waiting: completions cluster at 19, 36, 56 and 72 s, which is the clients' cycle of timeout and backoff |
| An instruction in the 20 s after the return | 7; 95 ms | 175; 372 ms | Slowest: barrier 252, commit 97 | Cold gateways take batteries, and cannot send their setpoints within the window |
| Seal to statement, for 60 s of readings | | 3.5 to 7 s, and 14 and 19 s after the fault | Computing: three settlers shared one machine | More work: a correction of the previous period comes first |

The whole run acknowledged in 121 ms at p50, 312 at p99 and 387 at most. Three conclusions follow.

- **Acknowledgements mostly wait,** for the slowest of 168 gateways. So the coordination must change: a gateway with nothing to send should not be asked.
- **Gateways are busy.** At 2.5 times the limit they leave too little for handshakes, so their cost decides the reconnection too. For a battery-second they received 1.14 packets, and made 0.52 writes with 0.16 setpoints.
  A fifth of the process is fixed cost: the links to other nodes, and timers.
- **The tail of reconnection is the clients' retry cycle.** At 35 s, 60,000 batteries were still out, while the rate of handshakes had fallen to a third.

## Two runs in between

Both had the same workload on new machines, none of which was left out. In both, the leadership had moved before the fault, so the lost site was not the leader's. Neither has a history check:
the first was stopped early, and the check of the second had not ended after 8 minutes in 26 GB.

| | `50d1acc0` | `5bfa3611` |
|---|---|---|
| What had changed | [Quiet regions](quiet-regions.md), [batches and prefetching](gateway-cost.md), [G1](jvm-tuning.md), the clients' backoff, [floods](floods.md) | [Stragglers](stragglers.md), windows that follow queueing, shedding for metering |
| Cores withheld | 51 to 84 | 53 to 92 |
| Server cores before the fault | 65 to 74 | 57 to 67 |
| Node thread: half; 90%; last host, µs | 26; 31; 48 | 25; 28; 33 |
| An instruction, no fault: typical; slowest 1%, ms | 136; 491 | 81; 421 |
| The typical one's barrier; commit; client and api node | 97; 19; 19 | 15; 39; 23 |
| Longest acknowledgement | 578 | 566 |
| Reconnection: half; 90%; last host, s | 18; 42; 100 | 17; 29; 65 |

They found three hard cases.

- **One stalled shard disconnected batteries everywhere.** Two metering hosts lost half of their CPU, and one shard fell behind for the last 33 s. Every gateway then moved its clients to others that had the same problem,
  and over 100,000 batteries went offline. A gateway now asks its peers first. The shard did not catch up because [resent readings cost its leader work](shard-overload.md).
- **One slow gateway set everyone's latency.** A host that had lost 5 of its 8 cores held 1,480 of 4,000 barriers, even with quiet regions. With the rule for stragglers, the worst host held 120.
- **Flood control paced an ordinary operator,** because it [counted both copies of a request](floods.md#copies-counted-twice). Every acknowledgement over 500 ms in the second run had waited over 200 ms in the queue.

In the first of them, the servers were stopped a second before the workload ended, so its last 81 instructions failed and are not counted.

**A wrong measure:** a gateway's `connections` include those that wait for a handshake, which made reconnection seem up to 10 s shorter. The tables count accepted connections.

## Homes, at `9ddf215e`

`evening` ran for 200 s with 4,200 zones and 40,593 restrictions. A site was silent from 100 s to 150 s. The history check passed, and counted 626,677,395 readings. The hosts withheld 32 to 57 cores.

| Phase | Limit | Half; 90%; last host, or typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| An instruction, no fault; 330 of the 379 came in one second | 7; 95 ms | 44; 264 ms | Typical: client and api node 22, commit 19, queue 3, barrier 1 | Setpoints in flight |
| Gateways, no fault | 29 cores | 37 to 48 cores. Node thread: 18; 20; 24 µs | Of a gateway's core: 0.11 computing, 0.11 sending | Slower machines |
| Reconnection | 8.4 s | 13; 19; 29 s | 0.17 computing, 0.17 sending, 0.23 handshakes, 0.07 compiling and collecting | Withheld CPU |

The output's error at p99 was 0.55% to 0.9% in each 10 s before the fault, 3.6% and 2.8% from 110 s to 130 s, and 1.4% while the batteries moved back.

## Last run, at `bb556032`

The workload is that of the first run, and no machine was replaced or left out. The hosts withheld 47 to 62 cores. The leader's site was lost, and the only election took 87 ms.
**None of the 15,000 instructions was refused, and they took 45 ms at p50, 240 at p99 and 354 at most.** The history check passed, and counted 573,921,727 readings. One slow host had connected only 82% of its batteries when the workload began.

| Phase | Limit | Half; 90%; last host, or typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| First connection | 10 s | 54; 71; 185 s | Not sampled | A slower machine |
| An instruction, no fault | 7; 95 ms | 35; 249 ms | Typical: commit 14, client and api node 14, barrier 8, queue and split 0.6. Slowest: barrier 198 | Waiting for setpoints in flight, in 33 of the slowest 40 |
| Gateways, no fault | 29 cores | 52 to 60 cores. Node thread: 24; 30; 38 µs, and 19 on the best host | Of a gateway's core: 0.15 computing, 0.15 sending, 0.02 compiling, no disk, and the rest idle | Slower machines |
| An instruction in the 2 s after the loss | 250 ms | 72; 254 ms | Slowest: barrier 123, commit 74, queue 33 | The election, and the silent gateways' window |
| An instruction during reconnection | 7; 95 ms | 72; 254 ms | Typical: barrier 26, commit 23, client and api node 20 | Setpoints in flight |
| Reconnection of 99% of a host's lost batteries | 8.4 s | 17; 25; over 110 s, and 11 s on the best host. The second slowest took 34 s | Of a gateway's core in the first 20 s: 0.21 computing, 0.22 sending, 0.26 handshakes, 0.09 compiling and collecting. Handshakes waited for the CPU | Slower machines, and withheld CPU. The last is the host that connected late |
| An instruction in the 20 s after the return | 7; 95 ms | 46; 270 ms | Slowest: barrier 236 | Cold gateways report late |

## On selected machines

Three questions are left, and need separate hosts. Does the reconnection meet 15 s on machines that have their CPU, once the simulators have enough file descriptors? How long does each hop of an acknowledgement take on this network?
Do the cheaper handshakes and sessions show at full size?

At `3669e1d8`, the 8 slowest of 74 machines in a test of 6 s were left out. That did not help: the hosts withheld 50 to 107 cores, more than in any earlier run, and different hosts than in the test.
The operator of the first attempt did not start, which gave a run without instructions. The second used the same servers. Neither has a history check. No instruction was refused.

| Phase | Limit | Half; 90%; last host, or typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| Gateways, without any instruction | 29 cores | 41 cores | The readings, so dispatch is only a quarter of the cost | |
| Gateways, no fault | 29 cores | 51 to 60 cores. Node thread: 25; 29; 34 µs | Of a gateway's core: 0.15 computing, 0.15 sending | Slower machines |
| An instruction, no fault | 11; 95 ms | 28; 193 ms | Typical: client and api node 16, commit 9, barrier 3 | Setpoints in flight |
| An instruction in the 2 s after the loss | 250 ms | 382; 599 ms | Typical: commit 206, queue and split 99 | The new leader's code was cold, and its host lost a quarter of its CPU |
| An instruction during reconnection | 11; 95 ms | 205; 830 ms | Slowest: 713 outside the leader | Three changes of leader in 10 s |
| Reconnection of 99% of a host's lost batteries | 8.4 s | 14; 25; 39 s, and without instructions 11; 17; 36 s | 0.22 computing, 0.26 sending, 0.22 handshakes | Withheld CPU |

**237 acknowledgements took over 500 ms, and the longest 904.** Without a site, each commit needs all three remaining replicas. Two of their hosts lost up to half of their CPU, and the leader's round trip to a majority was 20 to 140 ms.

**The hops.** Beside the workload, a TCP echo between the replicas' hosts took 2 to 5 ms on average and up to 26 at p99, one from the client 4 to 6 ms, and an fsync 0.5 to 1.5.
So this network's limit for a typical acknowledgement is 11 ms, not 7.

## The same machines twice, at `f0e3cd36`

No machine was left out, and neither run refused an instruction. The first took 111 ms at p50, 620 at p99 and **1,022 at most, with 215 over 500 ms.** Its history check was not completed: some histories were copied while their simulators still wrote them.
The host of `dispatch-0` lost 4.6 of its 8 cores throughout, and every commit needed it once the site was gone. The slowest came at the loss, and in two handovers 20 s after the return.

Was that the hosts, or the code? The second run gave the nine replicas' roles to the machines that had lost the least, and the worst machines to gateways. It took **55, 272 and 396 ms,** with one election.
That points to the hosts. It does not make the first run pass, and why its handovers took so long is not traced.

| Phase of the second run | Limit | Half; 90%; last host, or typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| An instruction, no fault | 11; 95 ms | 35; 228 ms | Typical: client and api node 15, commit 12, barrier 8 | Setpoints in flight |
| Gateways, no fault | 29 cores | 51 to 58 cores. Node thread: 24; 29; 33 µs | Of a gateway's core: 0.13 computing, 0.16 sending | Slower machines |
| An instruction in the 2 s after the loss | 250 ms | 93; 266 ms | Slowest: barrier 194 | The silent gateways' window |
| An instruction during reconnection | 11; 95 ms | 92; 286 ms | Typical: barrier 40, commit 28 | Setpoints in flight |
| Reconnection of 99% of a host's lost batteries | 8.4 s | 14; 21; 33 s | 0.19 computing, 0.23 sending, 0.22 handshakes, 0.06 compiling and collecting | Withheld CPU |
| An instruction from 20 s after the return | 11; 95 ms | 85; 353 ms | Slowest: barrier 206, client and api node 65, commit 62 | Setpoints in flight, while batteries move back |

## What stands in the way

| Measure | Against its limit | The obstacle, and the measurement |
|---|---|---|
| Gateways' CPU | 1.8 to 2 times | Half of the node thread is the kernel, for 1.1 packets received and 0.5 writes in a battery-second. Fewer packets would change the protocol. [The budget](gateway-cost.md#the-budget-and-what-stands-in-the-way) has the rest |
| Reconnection | 1.7 times for half of the hosts, and 2.5 for 90% | CPU. Serving its batteries takes 0.42 of a gateway's core, where the limit assumes 0.26, and [cryptography is 60% of a handshake](handshake-cost.md) |
| The typical acknowledgement | 3 times | The commit and the api hop take 26 ms, of which plain round trips and an fsync explain 11. The rest is not traced |
| The slowest 1% | 2.4 times | One late answer among many setpoints holds a barrier for its whole window, and 2.5% of setpoints expire |
