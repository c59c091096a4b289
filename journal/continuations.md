# Continuations

## Problem

At full output nearly every battery keeps its power from one instruction to the next, but must learn the new index: readings name it,
and a lease on a superseded entry must end. A setpoint for that puts the longest links under the barrier. In the model of
[sparse-split.md](sparse-split.md), `emergency` has an acknowledgement p99 of 200 ms with setpoints and 32 with continuations, and sends
373,000 setpoints against 35,000.

## Decisions

**It names the index that the battery holds.** Naming the power instead would let two gateways continue the same setpoint
independently. But the rule for firmware would be a new one, and this one is the renewal's. A mismatch costs one setpoint.

**It is sent after the fan-out, not with the next PUBACK.** That would save a write, but takes up to 1.5 s, and `delivery_ms`
covers batteries whose power must continue. It carries any waiting PUBACK instead.

**It has no answer.** The outcome is therefore `continued` and not `applied`. A confirmation would double its cost.

**One new status record** carries both the opt-in and the power limits. A gateway then keeps no negotiated state across a reboot or behind a hub.

## The model

`models/continuation.pml` has 7.2 million states. Each of its six mutations has a counterexample. `MUTATION_ANY_END` shows why the old
setpoint must outlast the new lease: otherwise a late continuation runs a battery past an end at which a late renewal would have stopped it.
Consensus appears only as the property that `barrier.pml` proves, that a grant covers every committed entry.

## Real processes

`emergency` at 180,000 TLS connections, seed 31, one run each on a shared 32-core host that the servers and simulators kept 87% busy. None had a violation.

| Version | Acknowledgement p50 / p99, ms | Delivery p99, ms | Longest wait, s |
|---|---|---|---|
| `dc28af2`, 60 s | 6.2 / 196 | 925 | 7.6 |
| `b42afbf`, 30 s | 5.6 / 172 | 1,029 | 2.3 |
| That, with 0.7 ms between slices of continuations | 5.4 / 153 | 934 | |

**The targets of 50 and 500 ms are missed, although the model met them.** The model has no read cost and no scheduler. A
burst at full output must still write to nearly every connection, and the simulators on the same cores must read each of those packets. Most slow
acknowledgements are in the first burst, which starts nearly the whole fleet from idle and so must use long links. That burst alone is over 1% of a
30 s run. No profile separates the rest of the tail from the shared host; that needs simulators on their own machines.

The first row exposed a bug that the model could not: one early status moved a battery's deadline forward, so that healthy batteries were
avoided, and their shares went to longer links. `b42afbf` fixed it.

**Wrong guess: pacing would protect confirmations.** Before that fix, pauses of 0.8 and 1.6 ms between slices of setpoints gave a p99 of 209 and
201 ms, with delivery at 1,095 and 1,458. Pacing only continuations, in the last row, gained too little in one run to justify another mechanism. Neither was kept.
