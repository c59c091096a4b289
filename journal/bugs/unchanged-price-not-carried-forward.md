# An imported price that equalled a fixed one did not carry forward

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** A booking fixed a half hour at the carried 120 GBP/MWh. A file with a peak of 500 before it, and 120 for it, imported
without a refusal. The next half hour was then fixed at 500.

**Cause.** `ImportPlan` journaled nothing for an unchanged value, and only imported entries carry forward.

**Fix.** Equal prices get an entry if their period has no imported one and has not ended. Settlement ignores it for the fixed
period, and the answer still counts it as unchanged.

**Cost.** One small entry for each such period.

**Test.** `MarketInputTest.importedPricesThatEqualTheFixedOnesCarryForward`
