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

## Before this round of speed work, at `15f45ccb`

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
| Reconnection of 99% of a host's batteries | 8.4 s | 36; 72; 109 s, and 8 s on the best host | Of a gateway's core in the first 20 s: 0.32 computing, 0.22 sending, 0.19 handshakes, 0.11 collecting. Handshakes waited for the CPU throughout | Slower machines (correlation 0.54) and withheld CPU (0.59). Then waiting: completions cluster at 19, 36, 56 and 72 s, which is the clients' cycle of timeout and backoff |
| An instruction in the 20 s after the return | 7; 95 ms | 175; 372 ms | Slowest: barrier 252, commit 97 | Cold gateways take batteries, and cannot send their setpoints within the window |
| Seal to statement, for 60 s of readings | | 3.5 to 7 s, and 14 and 19 s after the fault | Computing: three settlers shared one machine | More work: a correction of the previous period comes first |

The whole run acknowledged in 121 ms at p50, 312 at p99 and 387 at most. Three conclusions follow.

- **Acknowledgements mostly wait,** for the slowest of 168 gateways. So the coordination must change: a gateway with nothing to send should not be asked.
- **Gateways are busy.** At 2.5 times the limit they leave too little for handshakes, so their cost decides the reconnection too. For a battery-second they received 1.14 packets, and made 0.52 writes with 0.16 setpoints.
  A fifth of the process is fixed cost: the links to other nodes, and timers.
- **The tail of reconnection is the clients' retry cycle.** At 35 s, 60,000 batteries were still out, while the rate of handshakes had fallen to a third.
