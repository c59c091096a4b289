# A refused price brought a replaced one back for all later periods

**Found by.** Two models that tested the fix for [a refused price](refused-price-leaves-peak.md).

**Symptom.** A booking had fixed a half hour at 500 GBP/MWh. A file gave 120 for it and for the half hour before. All later half hours had 500.

**Cause.** That fix journaled the fixed prices as imported ones, so they carried forward. Whichever of the two older prices carries forward, it may be a peak.

**Fix.** The row's own prices carry forward. A new entry, `carried_prices`, records them without changing the fixed period.

**Not chosen.** Importing the row into the next period that is not fixed. That period would then keep it against a later correction of the row.

**Cost.** Entry type 53, which settlement ignores. A row that is refused for a fixed period now changes later periods that have no prices of their own.

**Test.** `MarketInputTest.pricesThatAFixedPeriodRefusesCarryForward`.
