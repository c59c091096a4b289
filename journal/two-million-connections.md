# 2,000,000 connections on separate hosts

## The question

One machine of 32 cores holds about 200,000 TLS connections, or 2,000,000 batteries behind hubs or light gateways. It cannot show three things:

- whether the leader keeps up with 168 real gateways, their readings and 330 regions, across a network;
- how long 112 gateways with one core each take for the handshakes of a lost site, and what that does to dispatch;
- what the servers cost at that size.

The last attempt [failed](site-loss.md#2000000-connections-a-failure). [`run_on_hosts.py`](../docs/separate-hosts.md#losing-a-site) repeats it, and also
lets the site return.

## The set-up

There were 66 virtual machines of 8 cores: the client, nine for the replicas, api nodes and settlers, and 56 with one gateway of each site. The 168 gateways
had one core each, which equals 21 servers, so the servers equal the target's 30. Their batteries ran on the other five cores of the same machines, because
traffic between machines crosses user-space tunnels that carry only about 9,000 batteries each. Battery traffic thus used loopback, where a gateway's `send`
also does the receiver's TCP work. The load was `stress` for 130 s with 330 regions and 6,000 instructions a minute. The leader's site fell silent in the middle
of a burst at 30 s, and new processes replaced it at 80 s.

## First run, at `244470e1`

The hosts withheld 60 to 84 of the 528 cores. One dispatch replica lost 4.7 of its 8, and after the fault it was in every majority.

| Seconds | Acknowledgement p50; p99; maximum of the worst 5 s | Server cores | What happened |
|---|---|---|---|
| 0 to 10 | 147; 312; 438 | 98 to 124 | |
| 10 to 20 | 303; 1,277; 1,303 | 100 to 141 | Five elections without a fault, directly after a profiler was attached |
| 30 to 80 | 194; 583; 630 | 83 to 109 | The site is lost. Its loss cost at most 519 |
| 80 to 95 | 346; 483; 499 | 140 to 165 | It returns. Its cold gateways take batteries, and hold the barrier for a whole window |
| 95 to 130 | 172; 371; 395 | 97 to 135 | |

**None of the 13,000 instructions was refused,** and 328 took over 500 ms, 301 of them in the elections. The leader's node thread was 40% to 76% busy.
Reconnection took 26 s at p50 and 113 s at p99, since handshakes got only 0.12 of each gateway's core.

**The history check did not pass.** On two machines that lost half of their CPU, the simulators had not drained when the run ended, so their histories are
missing. The check found only the two kinds of violation that this must cause, in numbers that fit: 425,895 totals without an acknowledgement, which is
six periods of 71,000 batteries, and 192,211 delivery records. It could not separate those from real ones.

| Finding | Evidence |
|---|---|
| A new leader stalled on the first use of memory, which caused the next election | Its keepalive thread stalled too, and each profile has 1.0 to 1.3 s of page commits |
| A gateway's thread takes 36 µs for a battery-second | `send` 28%, TLS 11%, `recv` 8%, `epoll_wait` 5% |
| Compilers took 13 cores five minutes after the start | 168 processes each compile the same code |
| A gateway with late grants opens a link to every other gateway | Profiles of handshakes on node links, and about 250 such links to the lost site |
| Metering threads waited for memory | [45% in the set of readings](reading-deduplication.md#the-newest-interval-in-a-column) |

**Wrong guess:** that attaching a profiler is free. Load it when the process starts. And measure each machine's stolen time before giving it a replica.

## Second run, at `ee1a64a8`

Between the runs came a resident heap for new leaders, rosters as deltas, re-splits on events, handshakes during fan-outs and the metering column. They were not
varied separately. **The method also changed, in the product's favour:** of 78 machines, the 12 that did worst in a test of 6 s were dropped, and nine
of the best got the replicas. The hosts still withheld 22 to 40 cores. Twelve machines ran a profiler from their start. The seed was new.

| Seconds | Acknowledgement p50; p99; maximum of the worst 5 s | Server cores | Leader's node thread |
|---|---|---|---|
| 0 to 30 | 76; 271; 296 | 100, 80, 76 | 34% to 38% |
| 30 to 50, the site is lost | 151; 337; 343 | 108 | 44% |
| 50 to 80 | 101; 262; 345 | 76, 68, 63 | 32% to 40% |
| 80 to 130, it has returned | 95; 310; 315 | 147, falling to 92 | 53%, falling to 33% |

The history check passed, with `--clock-error-ms 50`, and counted 530,061,744 readings. No instruction was refused. The workload had one election, of 199 ms,
although four others happened before the fleet had connected. The check takes under 5 minutes and 26 GB on 8 cores.

Two targets are missed.

**Reconnection took 11.5 s at p50, 34 s at p99 and 56 s at most,** against 15 s for 99%. For 13 s, each of the 112 gateways used its whole core: 0.48 for its node
thread, 0.24 for handshakes, 0.15 for the collector and 0.05 for the compiler. A gateway must make 5,950 handshakes. At the 0.8 ms of the roofline and with all of the
other 0.52 cores, that takes 9 s after the 4 s of detection. The collector's share is thus the next thing to remove. The tail beyond that is not traced.

**The servers took 76 to 100 cores before the fault,** against 60. Gateways' node threads took 61, which is 31 µs for a battery-second, with 0.16 setpoints in it.
Their compilers took 7 and their collectors 4. With the same batteries on 112 warm gateways, all servers took 63.
