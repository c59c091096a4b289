# One small instruction at a high price had all reversals paid

**Found by** a model that tested audits on a real cluster, before `pay-as-instructed/3` was released.

**Symptom.** Under alternating bookings of 9 MW and -9 MW, a battery that metered 0.3% of its setpoints earned 66 pence once a booking
of -100 W was priced at 99,999 GBP/MWh. At 20 GBP/MWh its net was negative.

**Cause.** The rule took the greatest price, whatever that instruction's energy, in two places:

- The [limit on paid reversals](penalty-pays-reversals.md) valued all delivered energy at it.
- A reversal was a second's value above its net energy at that price. In a unit test, delivering 20 kJ at the highest price removed a reversal of 100 MJ.

**Fix.** The paid share is `min(1, 2 x delivered energy / reversed energy)`, and net energy is valued at the mean price of its direction.
That mean never exceeds the rate of the non-delivery charge, so an idle fleet still cannot profit.

The bundles of one run of `bench --workload stress --seed 11 --scale 0.02 --period-s 10 --duration-s 40 --warm-up-s 8`, made before the fix,
were recomputed with the new rule. Of 55.6 pence of reversals, 0 were charged. In the 224 pairs of region and period with reversed energy, the
greatest ratios of reversed to delivered energy were 1.42 and 0.52, so a factor of 1 would have charged one. Full scale was not run.

**Cost.** A fleet that follows its instructions is still charged if it reverses more than twice the energy that it delivers. Below that, one that
delivers only each second's net energy is paid in full. `bundles-3.zip` was written again, and gained a bundle for the mean price and one for a partial share.

**Test.** `SpanSettlementTest.noPriceChangesThePaidShareOfReversals` and `paysNoMoreReversalsForASmallInstructionAtAHighPrice`;
`PythonVerifierTest` compares the verifiers.
