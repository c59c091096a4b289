# Leadership follows service

## Problem

Raft keeps a leader that its followers can hear (G1 and G2). At 3,600 batteries, with 70 ms of delay on the leader, then a cut from
api nodes and gateways, then 140 ms on a gateway, each for 12 s, the benchmark had 16 `P1_UNSENT`, 400 refusals and a worst
acknowledgement of 1,059 ms. The same run now has none of either, and 225 ms. Both runs shared their machine with other work.

## Handing over against relaying

Relaying through a follower cannot help a leader whose own output is slow, and gives gateways no grants, so a handover is needed
in any case. The question was whether it can be fast enough to make relaying unnecessary. An acknowledgement has 500 ms, of which
the barrier may take 252.

The prototype is commit `2da3788`. It relays after one unanswered probe, and hands over after
about 750 ms. The runs alternated, at 180,000 batteries on one 32-core virtual machine. Each had three cuts of the leader from
`api|gateway`, in the middle of a burst.

| ms | Relay, slow handover | Fast handover alone |
|---|---|---|
| Worst commit | 89, 103, 104 | 145, 154, 165 |
| Worst acknowledgement | 342, 355, 356 | 236, 246, 246 |
| Delivery p99 | 819, 920, 923 | 371, 439, 782 |

The relay commits sooner, but its leader hears no gateway and so waits out every barrier. The fast handover costs 400 small
messages a second for each api node, and adds no request path. The host withheld up to 17% of the CPU time during its third run.

## The rule

These alternatives were rejected by reasoning, and not built.

| Alternative | Why not |
|---|---|
| Replicas probe the clients | A busy gateway would add independent noise to each replica's figure. A client's probes leave together, so its own delay cancels. |
| Count the clients that gain and lose | Among 100 gateways the difference is noise, and pairwise comparisons can form a cycle. One number for each replica cannot. |
| The mean over all clients alone | Two api nodes would not matter beside 100 gateways. The nearest node of each role is therefore a lower bound. |
| Wait until the successor has acknowledged the last entry | That costs one more slow round trip. The offer follows the entries on their connection instead. |

A busy leader looks like a slow one from outside. It subtracts its own longest recent stall, and ignores reports that arrive just after one.

**A wrong guess: round trips show every slow leader.** The simulation's held faults found two that they miss, both from low bandwidth.
Probes are small and have their own connection. Toward the gateways, grants queued for ever (3 of 450 seeds); toward the followers,
commits took 300 to 500 ms (1 of 1,350). Gateways now report stale grants, and followers late entries. Only a leader can be measured in
that way, so every successor looks better. A replica that hands over for this reason is passed over for a minute, which bounds
a fault that follows the leadership to one round of handovers in that time.

**Another wrong guess: a replica's round trips do not depend on who leads.** Probes wait in the leader's queues, so a leader that lacks CPU time looks slow however short its longest stall is.
With 2,000,000 batteries on a starved machine, the leadership changed ten times in 25 s, and each successor first had to take all rosters again. A replica now compares its service time as the leader
with its last one as a follower. If it grows within 2 s, the work is the cause, and it keeps leading for 30 s. With a delay that follows the leadership, `LeaderPlacementTest` had 27 handovers in 25 s, and now has one.
The cost is that a real fault in those 2 s is answered late, unless it cuts off all api nodes or all gateways.

## Results at 180,000 batteries

`stress` with seed 1 on the same machine. Each fault starts in a burst. No run here had a refusal or a violation.

| Faults | Worst acknowledgement, ms | Changes of the dispatch leader |
|---|---|---|
| Nine of `delay`, 300 ms in steps or at once (one gateway 140), on every role | 293, 270 | One handover, and an election for the sudden delay |
| Ten of `partition` with `from` | 260, 261 | Three handovers, and an election for the cut from the replicas |
| 30 ms on every node for 35 s | 307 | None |
| `reconnect-storm` | 162 | None |
| None, for 30 minutes, with 1,800 batteries beside the runs above | 43 | No handover; one election after 86 ms of silence |

Two runs failed and are not in the table:

- The first run of the cuts had five acknowledgements of 1.2 s, from a bug in [the report of unsent instructions](unsent-instructions.md).
- The first run with 30 ms on every node had 7 `P1_UNSENT`, 612 ms, one election, and only a tenth of its setpoints applied. Its
  host withheld 40% to 65% of the CPU time when that was measured, at its end. The run in the table had another host, and also the
  sender's rule for [links that do not fit](slow-gateways.md). At 7,200 batteries, 98% were applied with and without that rule.

## Separate machines

Nine virtual machines, 7,200 batteries and 2,000 instructions a minute, in one run of 190 s. The network made the faults. All 6,360
instructions were accepted within 279 ms.

| Fault | Reaction, after the scheduled time of the fault |
|---|---|
| 30, 50, 70, 110 and 150 ms on the host of both leaders | Metering handed over after 1.1 s, and dispatch after 1.2 s |
| That of the next leaders cut off from api nodes and gateways | Dispatch after 0.24 s, and metering after 1.1 s |
| 140 ms on one of three gateways' hosts | It began to shed after 2.9 s, and its batteries were on the others after 8 s |
| 300 ms at once on the leaders' host | An election after 0.15 s; metering handed over after 1.3 s |
| A gateway's host cut off from all replicas | It began to shed after 2.3 s |

The check reported 182 `P1_WRONG_DELIVERY_RECORD` and nothing else. A battery that changes gateway gets its setpoint again, and the
simulator did not record that as applied if a continuation had already given it the index. That was fixed afterwards, and the runs at
180,000, in which batteries move in the same way, have none.

A second run, of 170 s at `ddf6e93`, repeated G1 to G3 and had no violation. All 5,680 instructions were accepted within 225 ms, and all
1,401,995 acknowledged readings were counted. Setpoints kept flowing through both faults of the leader, and `cluster status` named each delayed host. The
longest wait for a setpoint was 4.7 s. The delayed gateway applied none, and its batteries needed up to 15 s to move.

## Transfers on a slow link

A request for entries was repeated after 120 ms, so a link that needs longer for a batch filled with copies (G5). Exponential backoff
would still send some, and would slow the recovery from a real loss. An overdue request is now followed by a probe, which the source answers
behind its response. With batches of 17 timeouts each, every entry and snapshot byte crosses once. Subscribers change replica on a timeout,
so they lengthen it instead. A gateway still repeats an unanswered upload of readings each second.

On a local cluster of 150,000 batteries, `tc` limited an empty replica's connections to 10 Mbit/s. At `e105f15` it was not ready after
100 s and 123 MB. It is now ready after 20 s and 23 MB.

## The choice of a successor

With one site lost and two of the three remaining hosts short of CPU time, the leadership moved to the other starved host, and only 3 s later to the healthy one. A successor had to be 25 ms faster than the next
in cyclic order, and a stalling host adds less than that to a mean round trip. That margin protects against needless handovers, but choosing between successors costs none, so it is now 5 ms. The replicas' logs were lost, so this cause is inferred.

In the same run the operator client used only its first two api nodes, of which one was silent and the other starved. It now keeps the node that answered first, and rotates the second copy.

## Skipped probes

While its leader is prompt, a gateway probes the followers only in every fourth round. **Wrong guess:** that this only delays the detection of a follower's failure. A gateway that lost every replica for 0.8 s had missed four answers of the leader
and three of each follower, so it reported a cut from the leader alone, and the leader handed over. A skipped probe now counts as lost when the leader's is.
