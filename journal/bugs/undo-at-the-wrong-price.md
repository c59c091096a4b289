# A cancelled acceptance was undone at another pair's price

**Found by.** A model that compared `gb-balancing` with the Balancing and Settlement Code.

**Symptom.** At the prices of the unit ABRBO-1 in the first half hour of 2022, a cancelled import of 1 MWh paid 10,184 GBP. The Code gives 200.

**Cause.** The journal held one offer price and one bid price. The import took them from pairs 1 and -1, and dropped those pairs' other prices and every other pair. Undoing a bid is an increase, so it was paid at pair 1's offer of 9,999 and not at pair -1's of 15.

**Fix.** The journal holds the whole ladder, and `gb-balancing/3` prices each change within a band at that pair's offer or bid. The leader moves a cluster to it. Prices that an earlier release imported have no undo prices,
so they are undone at their own price, which pays nothing, until they are imported again.

**Cost.** 28 bytes for each pair, region and period. Periods under `/2` keep their statements.

**Test.** `BaselineRuleTest.undoesACancelledImportAtItsOwnPairsOffer` has both amounts. `MarketCsvTest.readsEveryPairWithItsBandAndBothPrices` covers the import.
