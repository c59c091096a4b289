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
