# Instructions that an outage leaves unsent

## Problem

A majority was paused for 35 s just after a 20 s instruction was appended. Raft committed it when they resumed, so it was accepted 15 s
after its end, never sent, and charged for non-delivery (A7).

## Discarding

The entry may be dropped only if no leader can have acknowledged it. `models/discard.pml` checks these rules.

| Rule for the new leader | Result |
|---|---|
| Discard after the old leader's final commit index, in any case | Counterexample: a later leader has committed the entry |
| Use the commit index of an old leader that still leads | Counterexample |
| Use what a restarted old leader remembers | Counterexample |
| Also discard entries of earlier terms | Counterexample: a leader's commit index can trail its predecessor's |
| **The old leader has stepped down, and the new leader's log ends in that term** | No error |

The last was searched completely for three replicas with three terms and two entries (4.1 million states), with four terms (1.2 million),
and for five replicas with two terms (31 million). The model has no disk loss. The simulation does, passes with the rule, and catches the
seeded bugs `discard-without-proof` and `discard-despite-later-term` within 41 seeds.

A journaled entry that voids the instruction would need the same proof, and also a change of settlement and both verifiers. Truncation needs neither:
a resubmission is decided afresh, and refused as `expired`.

If the leader is among the paused, it never steps down, and commits on resuming. It now steps down first if it holds uncommitted entries
after a pause that running followers would not have tolerated. Entries younger than eight election timeouts are kept, so an ordinary
failover is unchanged.

## Reporting

Without a proof the instruction stays accepted and is settled. Every replica derives from the delivery records that it went unsent, so the
feed event needs no entry type. The same rule covers a booking that lies within an outage, and gateways without grants.

An instruction with an `unconfirmed` setpoint is not reported, because it may have been sent. Neither is one that was sent late, or only in
some regions; its delivery counts show that.

## What failed

- A gateway without a fresh grant never finished an ended batch, so its setpoints became `unconfirmed` after 30 s although it knew that it
  had sent none. The system test found that.
- The answer for an ended instruction waits for the gateways' results, so that it can say `unsent`. That twice broke the 500 ms bound in a
  failover: for instructions that a burst had replaced (1.2 s at 180,000 batteries), and for those shorter than the failover (3 of 2,500 seeds).
  It now waits only for one that was in force long enough to be reported, and started at least 3 s ago.

## Under CPU starvation

Two history checks had failed `P1_UNSENT` on a machine with a load of 160 to 240, and so had `demo` on four busy cores.

**Sending cannot be guaranteed.** Take two runs that are the same until an instruction is acknowledged. In the first nothing fails, so the instruction must be accepted. In the second, every gateway
then stops for 4 s. No decision can depend on the difference. Waiting for a confirmation before the acknowledgement would only turn the acceptance into `pending`, since the entry has
committed, and would add a round trip on the slowest link to every instruction. A longer delivery window under load would send more in a partial stall. It would have to be journaled
before its use, so that a new leader waits it out, and a starved journal is the usual cause. It was not built.

Likewise, an acknowledgement cannot keep to 500 ms once its own messages wait for longer. The two expected failures of `CpuStarvationTest` stated these limits, and were replaced.

**Reporting can be guaranteed,** and no hole was found:

| Check | Result |
|---|---|
| The history checker, while a script gave all nodes, the gateways or the replicas 1% to 23% of the time, for 3 to 7 s, 14 times | 14 regions of instructions were unsent for 3 s, among 3,966 accepted requests. The feed reported all of them, and nothing else was violated |
| `CpuStarvationTest` with 300 seeds, each with eight such stalls | 193 seeds had an unsent region, and the feed reported every one |

One of the two old failures had an unreported booking, and precedes the [fix for holds of 0 W](bugs/hold-hid-unsent-power.md), which may explain it. The other had one unreported instruction in two regions. Its history was
not kept, and it did not recur.
