# A fleet that followed its instructions was charged for reversals

**Found by** a model that compared the stress benchmark with da58602, before `pay-as-instructed/3` was released.

**Symptom.** At full scale, `non_delivery_percent` rose from 8.4, 6.6 and 3.7 to 22.8, 15.1 and 24.4, with equal delivery latency.

**Cause.** The [fix for an idle fleet's profit](idle-fleet-profits-from-reversals.md) took back the value of every change of
direction within a second, whatever the fleet delivered. Dispatch was not the cause: the shortfall had not changed.

One run each of `bench --workload stress --seed 11 --scale 0.01 --period-s 10 --duration-s 20 --warm-up-s 8` on four cores of a busy machine.
Pence are unrounded and recomputed from the bundles. The percentage comes from rounded amounts, and is coarse at this scale.

| | Absolute instructed pence | Shortfall pence | Reversal pence, and the part charged | `non_delivery_percent` |
|---|---:|---:|---:|---:|
| da58602 | 85.3 | 3.6 | 10.5; 0 | 9.3 |
| Before this fix | 78.8 | 3.6 | 11.8; 11.8 | 20.3 |
| After it | 63.2 | 1.6 | 7.2; 0 | 1.6 |

**Fix.** `/3` charges only the part of a region's reversals that exceeds the value of the instructed energy that it delivered in the period.
That value is 0 for an idle fleet. The same limit for each assessment window was rejected: with windows of 1 s it left about half of the charge.
The limit is [now one of energy](peak-price-pays-reversals.md).

**Cost.** A fleet that follows a reversal and one that delivers only that second's net energy have the same metered energy, so the rule treats them alike.
The second is paid for reversals up to its delivered value, where `/2` has no limit. The first is still charged for reversals above that value.

**Test.** `SpanSettlementTest.chargesOnlyReversalsAboveTwiceTheDeliveredEnergy`. The three golden bundles of `/3` passed under both rules, so
`bundles-3.zip` and `PythonVerifierTest` gained two seeds whose reversals are paid in full, in part and not at all.
