# The first failover between hosts

## Problem

On separate hosts, a cluster's first leader failure gave a worst commit of 144 to 177 ms against a target of 135. Later
ones took 93 to 122 ([separate-machines.md](separate-machines.md#failover-between-hosts)).

Every run here is a fresh cluster with 180,000 TLS connections and field links. Five 4-core hosts hold the dispatch,
metering and api nodes, and four 8-core hosts hold twelve gateways and their simulators. Traffic crosses user-space
tunnels with a round trip of 2 to 3 ms, and processors differ by up to a factor of two. Each fault hits the leader at the
21st instruction of a burst. A temporary build recorded each task, message and disk call of the dispatch and api nodes with
wall, CPU and run-queue time, beside class loads, deoptimizations and, in one run, a profile at 1 ms.

## Trace

The first failover of the traced run took 131 ms, and the next three 119, 104 and 104.

| After the fault, ms | What happened |
|---|---|
| 0 to 78 | The timeout, the pre-vote, the vote and the first entry. This is the floor. |
| 78 to 86 | The leader split 21 buffered instructions |
| 86 to 89 | It queued the first update for every gateway, ahead of its push |
| 89 to 100 | The push. Five of eight samples were page faults, four of them in a new chunk that Netty's allocator zeroed. |
| 100 to 120 | The followers allocated new chunks too, for up to 6 ms. Two of three also pulled the entries that were on their way. |
| 120 to 134 | The leader applied three entries and yielded. Gateway work held the rest back for 10 ms. |

From 60 to 140 ms the leader's compilers used 98 ms of CPU, and its node thread 49.

**What makes the first failover special is memory.** In steady state an entry travels alone. A failover's batch of about
120 KB needs buffers that the allocator does not have yet, and the first use of memory costs 5 to 7 ms a megabyte on these hosts.
Followers presumably keep their chunks, so that only the next leader pays again.

Wrong guess: cold change-of-leader code in followers and api nodes. They answered votes and notices in under a millisecond.
Gateways are not on the path of a commit, except through the work that they cause on the leader.

## Changes

Hosts differ by more than most single changes gain, so each gain is read from the traces.

| Change | Gain, ms |
|---|---|
| Dispatch nodes have one pooled buffer arena of 16 MiB, resident from the start | A push of 74 KB took 0.9 and 1.2, against 7.0 in a simultaneous cluster with the default allocator |
| Gateway feeds start when the buffered instructions have committed, or after 60 ms | 3 to 6 before the push, and up to 10 after it. Gateways get their first update 15 to 30 later. |
| A follower pulls only at the second heartbeat that shows missing entries | Two duplicate batches |
| The first turn takes a quarter of the buffered calls: half of the instructions, if each came through two api nodes | The rest of the split, 3.6 in one trace, overlaps the first round trip |
| The warm-up's network has delays and duplicates | 5.5 of linking at the first repeated call |
| Two continuations are linked in constructors | 1 to 2 each |
| Nonces count up from a random start, instead of coming from `SecureRandom` | Up to 2.6, in deoptimizations |
| Election log lines follow the messages | About 1 each |

| Not adopted | Result |
|---|---|
| Turns that double from 25,000 setpoints | First failovers of 109, 140 and 111 ms. In the worst, the third turn waited behind notices and fences. |
| 1.6 MB of padding on each new replica link, to open TCP windows | It was the run of 140 ms. The first batch was acknowledged after 13 ms with it, and after 12 without. |
| A shorter timeout | Not tried. The keepalive threads of live nodes stood still for 40 and 67 ms under load. |
| A pre-vote during the last 10 ms of the timeout | Not built. It would save 3 to 15 ms, and tolerate that much less silence. |

## Result

Worst commit of each fault in ms, in order. A row is one cluster.

| Build | First fault | Later faults | Histories |
|---|---|---|---|
| Before, traced and profiled | pause 131 | 119, 104, 104 | Not checked |
| `3df5d13`, traced | pause 112 | 104, 101 | Not checked |
| | kill **151** | 108, 112 | Not checked |
| | partition 95 | 97, 97 | Not checked |
| `f842465`, traced | pause 107 | | Not checked |
| | kill 119 | 111 | Not checked |
| `f842465` | pause | At most 121 in three faults | 0 violations |
| | kill | At most 116 in three | 0 violations |
| | partition | At most **150** in three | 0 violations |
| | kill | At most 95 in three | 0 violations |
| `d3e19a3`, the same failover code | pause 113 | 91, 106 | 0 violations |
| | kill 105 | 97, 93 | 0 violations |
| | partition 108 | 114, 96 | 0 violations |

In the seven checked runs, all instructions were accepted within 246 ms, and no election was unplanned. Four of them
kept only the maximum of the run. Their partitions dropped all packets of the leader's host; those of the traced runs dropped
only what it sent. In the traced runs of `f842465` a faulty script injected no partition, which left a third cluster without a
fault. Three traced clusters needed a second term while their nodes were starting.

**Six of the seven checked clusters meet the target. The remainder is the host.** The floor is 60 ms and five round trips:
pre-vote, vote, first entry, instructions, and the client's own. At the usual 4 to 5 ms each, and with 10 to 15 ms for set-up and
the split, that is 90 to 100 ms.

- In the run of 150 ms, a pre-vote, which needs no disk and almost no CPU, ended 67, 75 and 75 ms after the last heartbeat,
  against 63 to 68 in the three clusters beside it. The elections alone took 98, 120 and 122 ms, so the first was the fastest.
  One host logged 690 ms of stolen CPU time within 292 ms. That run was not traced.
- In the traced 151 ms, the three rounds took 8, 13 and 9 ms although the voters answered within 2. The split took 14 ms
  of CPU and 8 in the run queue, against 8 in all on other hosts.

About ten methods are still deoptimized in a first leadership. Turning speculation off
[slows the split](failover.md#not-adopted).

### At 1,000,000 connections

Two checked runs at `a702782`, with 69 gateways:

| Run | Without a leader, ms | Worst commit: pause, kill | Median commit of the run | CPU time withheld from the new leaders |
|---|---|---|---|---|
| 1 | 105, 97 | 149, 133 | 19 | 3%, 1% |
| 2 | 124, 118 | 211, 213 | 29 | 15%, 10% |

An election and one ordinary commit already add up to 116 to 153 ms on these hosts, before the backlog of up to 40 instructions is
split. So 135 ms is at or below the floor at this size, unless the timeout is shortened. The second run shows why it is not: its leader
stalled for 94 ms while the host withheld 220 ms of CPU time, and lost the leadership.

## Importing a fleet directly after start-up

`simulate enrol` of 180,000 batteries took 11.2 s in a profiled run, against a target of 10.

| Step | Seconds | After the change |
|---|---:|---:|
| The command starts, parses the workload, writes it as CSV again and uploads it | 5.7, with 19 of CPU | 2.4, with 3.0 |
| The api node parses it, while its compilers use two of the host's four cores | 1.8 | 2.3 |
| 90 parts are staged, one round trip and commit each | 2.1 | 2.3 |
| 90 enrolments are committed | 1.3 | 1.4 |

The command had the simulator's JVM options: ZGC and low compile thresholds. It now has those of a short command, and
took 8.5, 10.3, 9.0, 7.6 and 10.5 s on traced clusters. An administrator's command, `fleet import`, sends the file without parsing it.
It is unchanged, and took 8.1, 5.1, 8.0, 5.7 and 5.4 s on traced clusters, and 7.1, 5.8 and 7.3 s on untraced ones.
