# A refused price left the preceding peak in force

**Found by.** A model that tested the fix for prices that equal the fixed ones.

**Symptom.** A booking had fixed a half hour at 120 GBP/MWh. A file gave 500 for the half hour before it, and 121 for it. The 121 was refused, and all later half hours had 500.

**Cause.** Only imported prices carry forward, and a fixed period's row was journaled only if it equalled the fixed prices.

**Fix.** Any row for such a period journals the fixed prices, which then carry forward.

**Cost.** One entry. Later periods get the fixed price, and not the refused one.

**Test.** `MarketInputTest.pricesThatAFixedPeriodRefusesCarryForward`. That cost proved to be [a bug](refused-price-reverts-later-prices.md), whose fix replaced this one.
