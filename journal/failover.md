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
cores (one run). The keepalive stops after 360 ms, so a node thread that hangs in a live process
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

**The 135 ms target is missed at full load.** With 180,000 batteries and their simulators on one
machine, in two runs that combined a leader pause with the reconnect storm, the worst commit at the
pause took 269 and 336 ms. We did not trace where that time went.

## Restart

A replica with a day of entries (2,880,000; a snapshot of 390 MB and 300,000 entries after it) had
recovered and applied everything 4.7, 4.3 and 4.9 s after its process started, at a load average
near 70. From an empty disk it took 16.9 s. The entries were refusals: each adds an outcome to the
state as an instruction does, but is smaller and has no setpoints.

## Not measured

A run of 30 minutes at full load, to count spurious elections.
