# A shard under overload

## Problem

In a [run at 2,000,000 connections](where-the-time-goes.md), two of a shard's three hosts lost half of their CPU. The shard stayed behind for the last 33 s, and its leader changed five times.
Its statuses show why. The first leader stalled for a few seconds. Each successor's node thread was then 100% busy, although the same load had taken 30% before.
Its commit index ran up to 22 entries ahead of its applied index, which advanced by one entry a second.

- The leader processed each upload when it read it, and one pass over 180 gateways' sockets took a second.
- The applier yields after 2 ms, so it got one entry in each pass. Uploads are answered when their entry is applied.
- A gateway resends after 1 s without an answer. So every upload was processed again each second, and the work grew with the delay.
- The leader then counted as lagging, and handed over. That made all gateways resend everything to its successor.

This is congestion collapse, and the starved hosts only started it: the third host, which had most of its CPU, did no better as leader.
**Wrong guess:** that the shard lacked capacity.

`ShardBenchmark` reproduces it with 500,000 batteries, 180 gateways and a pause of 5 s. One run each, on 4 shared cores:

| | Before | After |
|---|---|---|
| Leader's CPU for a live reading, ns | 479, 542 | 276, 250 |
| Catching up at full speed | 5.8 s, 2 elections | 0.6 s, none |
| At half speed | Not in 240 s, 118 elections | 1.2 s, none |

## Options

| Option | Verdict |
|---|---|
| Exempt a busy leader from the handover | Not built. It removes the elections, but not the resends that fill the thread. |
| Answer at commit instead of at apply | Not built. Answers come sooner, but unapplied entries pile up, and cuts and snapshots need them. |
| A longer or growing resend timeout | Not built. It slows every recovery from a lost message, and only moves the threshold. |
| **An inbox at the leader** | A resend of an unanswered upload is dropped by its id. Uploads are accepted in slices of 16,384 readings, live ones first, so sockets and the applier get a turn in between. |
| **Restart the timeout on each answer** | As in TCP. A leader that makes progress gets no resends, and an upload that an answer has passed is still resent after 1 s. Rejections back off to 800 ms. |

The last two were built together with the changes below, and not measured apart.

## The cost of a reading

Shares are of the samples in the three replicas' state machines.

| Change | Before | After |
|---|---|---|
| One loop loads an upload's intervals first, so that the cache misses overlap | 28% | 3% |
| Builders keep their arrays, and remember the last period and instruction | 13% of 1,770 samples | 11% of 1,055 |
| A bit for each battery says whether it has an early value | One fast clock made every live reading search a tree. With 50 of them, the leader took 479 ns instead of 360. | No search |
| A cursor extends a closed interval without a search | Backlog: 24% in `addReading` | 10% |

What remains for a live reading is flat: sorting and encoding 40%, applying 24%, and accepting 32%. The limit is about 100 ns, half of it encoding.
Encoding on a second thread would take the node thread there, but saves no CPU time, so it was not built.

## The reconnect storm

The storm's drain was thought to be bound by the leaders. Real clusters on 20 shared cores, one run each, after the changes above:

| Run | Readings a second in a shard | Leader's thread | Set the pace |
|---|---|---|---|
| `--scale 0.3 --gateways 3 --shards 1` | About 1 million | 25% on average, 59% at most | Reconnections |
| `--batteries-per-connection 100`: two gateways and two shards, drained in 32 s | 1.3 million | 55%, or 440 ns a reading, and 30% to 70% of a core for the collector | No thread was full, so credit's round trip |
| The same with `--scale 0.5 --gateways 3 --shards 1`, and the client's change below; about 14 s | 2.4 million | 70%, or 290 ns | The leader, between bursts of instructions |

**A hub made gaps.** Its client cut a battery's backlog at a message's end, and sent the remainder after all other batteries' turns. Half of the shuffled backlogs then had
300 gaps each, which the shard paged out and searched on disk. The client now continues that battery in its next message. The shard still pays for a hub that does not: with `ShardBenchmark --hubs` a drain takes 13.5 s instead of 7.

A backlog of 1,200 s spans 40 of the benchmark's periods, each with its own builder. Keeping them all took a drain from 7.7 to 6.9 s.
Two changes gained nothing, and were dropped: checking that a battery's seconds are in order instead of sorting them, and skipping zeros in the search for outliers.

**The target of 15 s is not shown.** The second run was repeated with all changes, and without a violation. Its drain took 48 s instead of 32, but on a busier machine: each gateway's thread
waited 11 s for a CPU instead of 3. While the backlog flowed, a leader's thread used 10 s instead of 14, and its collector 2.4 s instead of 10. The two drains cannot be compared, and no run had an idle machine.
What probably stands in the way behind hubs is credit. Two gateways invite 524,288 readings each, and 60 million in 15 s would need a cycle of 260 ms, which includes the hubs' links and the pauses for bursts.
A larger credit was not tried. With direct connections, handshakes come first.

In `ShardBenchmark`, a leader that a backlog keeps 100% busy hands over once, because its round trips are long. None of the three real runs with hubs did.

## Followers

At 2,000,000 connections a follower's thread was 12% to 17% busy. Applying readings explains 3%, and its timers 4%. The rest is presumably the 900 probes a second from 180 gateways, for which no profile exists.
A gateway now sends a responsive follower every fourth probe while the leader is responsive too, so no fault of the leader is detected later. Probing all replicas less often would have delayed that.
The first version had a bug: a gateway that briefly lost all replicas reported a cut from the leader alone, which [caused a handover](leader-placement.md).
