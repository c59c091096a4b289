# Three tests and the simulation's workload had been loosened

**Found by.** A model that [reviewed the changed checks](../review-of-checks.md). Another, which had written none of them, made these changes.

## Delivery tests

Each original scenario was run again and measured. All three original assertions contradict what `docs/delivery.md` specifies, so the
system is unchanged. But the replacements allowed more than that page does.

| Test | Original | Measured | Now |
|---|---|---|---|
| `sendsNewSetpointsBeforeTheBarrierPasses` | Setpoints cross a 40 ms link within 50 ms, 1 ms after another instruction | 65 ms, because that is a burst; 42 ms after a gap of 25 ms | 45 ms after that gap, and the barrier must still be waiting. The burst is `sendsHeldSetpointsBeforeTheBarrierPasses` |
| `resendsExpiredSetpointWithLongerWindow` | One expiry, applied within 600 ms | The first resend keeps its window; the third setpoint applies after 402 ms | Exactly three setpoints, within 405 ms |
| `detectsNonDeliveryWhileSetpointsChange` | 20% is `not_delivering` within 15 s | 9% is after 45.5 s; 10% and 20% are not after 100 s | DL18: 9% is after 46 s and not after 44.5 s, and 11% is not |

In the last scenario, the battery that delivered 20% had no estimated loss after 100 s, so its region would get no trim. A battery's
output counts only once it has settled, and there its setpoint changes every 500 ms. That was not tried on real processes.

## The repeated price import

**Symptom.** Once a seed had published `gb-balancing/1`, the simulated administrator repeated each price import that came too late.
Nothing checked a `missing_prices` refusal, and in 200 seeds without the repeat none occurred.

**Cause.** The refusal is the documented behaviour of `/1`, but `PROGRESS` could not tell it from a wrong one. And a change of
algorithm waits for the accepted instructions, which outlast most runs: those 200 seeds verified 3 bundles of `gb-balancing`. No seed
used `pay-as-instructed/3`.

**Fix.** The repeat is gone. `PriceChecker` requires of each such refusal that `gb-balancing/1` is journaled, and that its period
lacks journaled prices. After the faults, prices are imported only if an instruction was refused and the journal has none at all.
A third of the clusters start with each version of `pay-as-instructed`, and half of the runs with random faults publish a ruleset before
their first instruction. Seeds 1 to 600 passed, with 644 such answers, 462 bundles of `gb-balancing` and 2,073 of `pay-as-instructed/3`.

**Cost.** None in the product. Seeds have new traces.

**Test.** `lateImportLeavesOnlyTheFirstGbVersionWithoutPrices`. `promisesHoldUnderFaults` requires bundles of four algorithms.
