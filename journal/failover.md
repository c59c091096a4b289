# Failover within 135 ms, without spurious elections

The two targets pull against each other: a short timeout replaces a dead leader quickly, and a
merely slow one too.

## Timeouts by rank

Randomized timeouts need a range several times the election's duration. Here the replica after the
last leader campaigns at 60 ms and each next one 15 ms later; a replica that grants a pre-vote
postpones its own attempt once. A candidate syncs its vote while its requests travel. Randomness
starts only after a failed term, where it also lets an election finish on a very slow disk.

`JournalBenchmark --replicas 5 --rate 500 --payload-bytes 1024 --pause-leader --tls`, one run on the
shared development machine, from the old leader's last commit to the new one's first:

| | Eight consecutive pauses of 2 s, ms |
|---|---|
| Rubicell, 60 ms timeout | 92, 91, 98, 104, 71, 74, 68, 67 |
| SOFAJRaft, 150 ms timeout (no other value tried) | 732, 214, 264, 194, 246, 264, 283, 199 |

## A busy leader is not a dead leader

Wrong guess: that pre-vote, a separate connection for heartbeats and a rule of "no task over 15 ms"
would prevent spurious elections. The first end-to-end run had 16 terms without a fault, 12 of them
within 2 s. The first instruction ran cold code on the node thread, which also sends heartbeats, and
each successor then ran the same cold code.

| Option | Verdict |
|---|---|
| A longer timeout | Gives up the 135 ms. |
| Lengthen the timeout after a spurious election | Ends the cascade, but not its first election. Not built. |
| Consensus and the state machine on separate threads | Adds two thread wake-ups to every commit. Not built. |
| A keepalive from a second thread and connection, while the node thread is stalled | Chosen. A paused, killed or cut-off process sends none, so it is still replaced after 60 ms. |

With the keepalive the same benchmark had no election after the first, at a load average of 58 on 32
cores (one run). The keepalive stops after 360 ms, so a node thread that blocks in a live process
costs about 420 ms instead of 60. It only moves timers, and never counts toward a grant.

Separately, timeouts count only the time for which the replica itself was running, so a stall of
the whole machine starts no election.

## The first leadership of a process

The first four failovers above took 25 ms longer than the last four, in which a replica led for the
second time. A class-loading log showed why: 26 ms of linking lambdas and method handles between
the timeout and the first append. The dispatch leader has much more code that no follower runs;
with it, runs on the loaded machine took 133 to 497 ms.

`DispatchWarmUp` therefore runs a simulated cluster through 600 instructions and a failover at each
start, on a background thread, in about 3 s. The replica reports ready after it.

Our first comparison showed nothing. The worst commit of three failovers was 161, 202 and 176 ms
without the warm-up, and 77, 229 and 243 ms with it. The load average was 30 to 50 or more, and
the workload's bursts hit or missed each failover by chance.

The second used 4,000 batteries and an instruction every 10 ms, so that each failover is hit. The
leader was paused, cut off and killed. The machine was still loaded, and there are too few runs for
more than an indication; a further run without the warm-up collided with another and gave no report.

| | Time without a leader, ms | Worst commit, ms | Load average |
|---|---|---:|---:|
| Without the warm-up | 103, 116, 132 | 479 | 53 |
| With it | 72, 74, 85 | 116 | 36 |
| With it | 83, 81, 82 | 137 | 65 |
| With it, an earlier build | 83, 91, 80 | 184 | 55 |

## Tracing a failover at 180,000 batteries

At full load the worst commit still took 269 and 336 ms, of which the election was 76 to 102. A temporary
build logged every task and message of the dispatch and api node threads, with wall and CPU time. The runs
had 180,000 batteries behind hubs, and 11 leader faults aimed at the 3rd or 21st instruction of a burst.

| Finding (8 saturated cores) | Cost, ms | Change |
|---|---|---|
| Api nodes waited for the leader's notice and then for a probe's answer, which queued behind the gateways' rosters | The first resent instruction arrived 86 to 288 after the last heartbeat | A candidate tells the api nodes, and buffers what they resend: 63 to 100 |
| The first re-split check read every region, interpreted. The warm-up never left a region alone for long enough to run it | 15 to 21 of CPU | The warm-up has bursts and gaps, and the first check waits 250 ms |
| The first gateway reports ran cold | 19 to 27 of CPU | 15 failovers in the warm-up: 5 to 11, together with cheaper feeds |
| A log line, encoded and written on the node thread | up to about 3 | Logs are written by another thread |
| A fleet-wide instruction ended the turn, and the rest of the burst waited for all reports | about 25 | A turn is 400,000 setpoints |
| The node thread had a core for 25 to 35% of the time | multiplies all of the above | [Thread scheduling](thread-scheduling.md) |

**One part was a reporting error.** `commit_ms` is the acknowledgement time less the stated barrier wait. An
instruction that had committed before the fault, and still waited at the barrier, was resent, and the new leader
stated only the wait since then. It now counts from when it learned of the commit, so `commit_ms` is still an
upper bound. The error is at most the time from the commit to the fault. In the last run before the fix, the worst
instruction preceded its fault by 34 to 51 ms in 3 of 11 faults, and by at most 8 ms in the others. `ack_ms` is
not affected.

| Worst commit of each fault, ms; one run each, on a shared host | A process's first leadership | Later ones |
|---|---|---|
| Before; 8 cores | 709, 472, 533, 364 | 139 to 265 |
| Early resending, with a warm-up that failed by mistake; 8 cores | 551, 901, 1,209 | 143 to 559 |
| Early resending, the new warm-up and a cheaper split; 8 cores | 333, 366, 196, 158 | 119 to 185 |
| The same and the corrected wait; 16 cores, 10 gateways | 126, 107, 115, 94 | 74 to 117 |
| All changes, pinned threads; 16 cores, 63,000 connections | 95, 82, 84, 83 | |

The floor is about 70 ms: the timeout, a pre-vote, and three rounds with an fsync (vote, first entry, burst). In the
last row a replica led 67 to 78 ms after the last heartbeat, spent 7 to 9 ms on set-up and the split, and had
committed the burst after 79 to 94.

At full scale (180,000 TLS connections and their simulators on 32 otherwise idle cores, field links), alternately,
with the leader paused / cut off / killed in one run:

| | Worst commit, ms | Worst acknowledgement, ms |
|---|---|---|
| `2ce7194` | 186 / 202 / 208; 212 / 207 / 208; 245 / 331 / 332 on a busy host | 396, 411, 361 |
| `56cc317`, without thread scheduling | 133 / 142 / 142; 161 / 119 / 161; 157 / 117 / 103 | 250, 243, 240 |

**With thread scheduling and pinning the target is met**, in one full-scale run at `1b735bd` with 13 mid-burst faults.
The same three faults gave 93, 97 and 101 ms, and three more on leaders (pause, empty disk, partition) 119, 82 and 82.
The others hit gateways, api nodes, a follower and a metering leader. All 3,000 instructions were accepted, the
slowest in 302 ms after a gateway was killed, with no violation and no unplanned election.

### Not adopted

| Option | Result |
|---|---|
| Campaign when the leader's connections close | Wrong guess. In the kill that we traced, the first one closed 217 ms after the last heartbeat, long after the timeout. Linux releases a process's memory before its sockets. |
| No speculation in compiled code (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`, `-UseTypeSpeculation`, `CompileThresholdScaling=0.2`) | Deoptimizations in a first leadership fell from 40-54 to 0, and the worst commits from 94-126 to 84-104 ms. But the steady-state split became 10 to 70% slower in five of six pairs. |
| Lower compile thresholds and a pre-touched heap, on two of five replicas | No difference to the other three. |
| A shorter timeout | Not tried: on a saturated machine, live processes already stand still for 40 to 66 ms. |

## Many faults in one run

Single failovers still took up to 283 ms. A temporary build recorded each task, message and disk call of every dispatch
and api node, with wall and CPU time. The workload was `stress --scale 0.15` on 8 cores of a shared machine, with a
leader paused, cut off, killed or wiped in mid-burst every 3 to 7 s, so a restarted JVM was usually compiling. The earlier slow
runs left no trace, so these are the causes of equally slow failovers in new runs.

| Finding | Cost, ms | Change |
|---|---|---|
| The new leader had a CPU for a third of the time, and nearly always lost it inside a socket send, to the thread that it woke or to a fan-out | 1 to 10 for a send | Dispatch and api nodes flush each link once for each input |
| It notified every watching node before it pushed its first instructions | 10 to 25 | Entries go first. Settlers and metering nodes wait for their next watch. |
| Each commit woke all four followers, and vote requests were repeated within a millisecond | up to 5 for a commit | Only the first rank hears of a commit at once |
| A voter synced the new term, then its vote | 1 to 3 | One write |
| An instruction that reached an api node during the election waited for the leader's notice, or for a probe's answer | 1 or 2 messages | It goes to the candidate |
| **The first kill that a process sees.** The sockets closed 60 to 90 ms after the last heartbeat, in mid-election. Every peer loaded Netty's closing code and discarded about ten compiled I/O methods. | 18 to 33 on the voters | `PeerLinks.warmUpDisconnection` resets 40 links to the node itself after each start |
| The warm-up encoded into heap buffers, and real links use direct ones | 35 deoptimizations and class loads in a first leadership | It uses both: 14 |
| All fsyncs took 70 to 145 ms while other programs shared the disk. A candidate timed out during its own sync, and needed a second term. | 209 to 273 in all | No timeout while the own vote is being synced. The stall remains, and a candidate whose voters alone are slow still starts a second term. |

Two more changes came from reading the code. The leader pushes to the first rank first, and a replica that refuses a
pre-vote for a shorter log sends the missing entries. A first rank that missed a push used to cost 15 to 30 ms.

| Worst commit of each fault, ms; one run each | Faults | Median | Slowest three | The run's first kill |
|---|---:|---:|---|---:|
| Before | 35 | 119 | 173, 212, 312 | 172 |
| The first five rows above, not timed separately | 35 | 98 | 178, 189, 209 (disk) | 189 |
| And the open segment ([commit-latency.md](commit-latency.md)) | 16 | 95 | 119, 122, 136 | 119 |
| And direct buffers, and gateways and simulators that yield at nice 5; two runs | 16, 16 | 99, 96 | 112, 135, 265 (disk); 104, 111, 155 | 135, 155 |
| And C1 threads at their priority | 16 | 96 | 107, 108, 136 | 136 |
| And the link resets, with nice 9 | 6 | 99 | 99, 103, 105 | 105 |

**The remainder.** The floor is the timeout of 60 ms, a pre-vote and three rounds with an fsync: about 70 ms. In the 40 ms
around nine elections, `perf sched` found a waiting critical thread's CPU held by another critical thread in about two fifths of the
samples, by a gateway, simulator or metering node in a quarter, and by a compiler in a quarter.

**Fleet size.** A new leader does nothing for each battery except to split the burst, which took 10 to 20 ms of
CPU in all at 1,000,000 batteries behind hubs and 6,000 instructions a minute. On 16 cores, nine faults took 77 to 112 ms
before these changes, and at most 98 and 114 in two runs after them. A run in between met a disk stall, and took 273.

On separate hosts, the task in which a leader started and split its buffered burst took 48 and 59 ms. It now splits in the usual turns of
400,000 setpoints, so that the oldest instructions commit first. On one machine that gained nothing: at most 100 ms. At 2,000,000, on a
host that withheld CPU time, four faults took up to 155 ms.

| Other workloads, one run each | Worst commit, ms |
|---|---|
| 180,000 connections on 32 idle cores, nine leader faults, before the link resets | 81 to 110 |
| 97 regions, 180,000 connections and eight faults, which had taken 253; from the operator's history, without the history checks | 101, 112 and 110 for the leader faults |
| `--scale 0.03` on 8 cores, 22 faults on all roles | 103 |

| Not built | Why |
|---|---|
| Commit the old term's tail from the votes, without a first entry | It saves one round of 3 to 8 ms, and changes the commit rule |
| Pre-vote during the last 10 ms of the timeout | The pre-vote takes 1 to 3 ms |

[failover-between-hosts.md](failover-between-hosts.md) continues this on separate hosts.

## Elections without a fault

A candidate now logs its reason, and the keepalive thread logs when it has not run for four intervals.

| Cause | How it was found | Change |
|---|---|---|
| A busy leader outlasted the 360 ms of keepalives, and so did each successor | 1,000,000 batteries | The 360 ms count only while the node thread uses no CPU. A busy one has 2.9 s. |
| While a fleet connected to 40 gateways, their lookups kept the leader in one pass over its sockets for over 2.9 s. They repeat after 300 ms, so the queue grew. No timer ran. | Two elections, with keepalives that ended on time | One lookup in each turn, and only a gateway's latest |
| A leader stepped down after 180 ms if its followers were all busy with the same entry | Reading the code | Their keepalives count toward check-quorum |
| A log write on a stalled disk could block the node thread | Reading the code | The log thread |
| All Java threads stood still for 140 ms from the start of a ZGC relocation, while an import grew the heap | One election, in the collector's log; no safepoint was long | None. It was seen once, and not under dispatch load. |
| No core for 40 to 66 ms, on 8 saturated cores of a busy host | Keepalive gaps without a safepoint | Thread scheduling shortens the wait. A longer one cannot be told from a pause. |

The traced runs above had no election without a fault. But a safepoint took up to 45 ms to reach at 1,000,000 batteries
on 16 shared cores, and it stops keepalives too, so the Java threads of a dispatch node must not get a lower priority. The
keepalive thread's message now has the kernel's run-queue, CPU and steal counters.

## Restart

A replica with a day of entries (2,880,000; a snapshot of 390 MB and 300,000 entries after it) had
recovered and applied everything 4.7, 4.3 and 4.9 s after its process started, at a load average
near 70. From an empty disk it took 16.9 s. The entries were refusals: each adds an outcome to the
state as an instruction does, but is smaller and has no setpoints.
