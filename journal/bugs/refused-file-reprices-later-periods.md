# A refused price file changed all later prices

**Found by.** A model that tested the fix for [carried prices](refused-price-reverts-later-prices.md).

**Symptom.** A file with only the current half hour got 422, yet a booking for the next day was fixed at its 9,999 GBP/MWh.

**Cause.** That fix also carried the prices of a begun period, for which the API refuses the whole file.

**Fix.** A row that is refused because its period has begun journals nothing.

**Cost.** None.

**Test.** `MarketInputTest.pricesThatABegunPeriodRefusesChangeNothing`.
