# `market show` called a period fixed that an import could change

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** A new region's current period was `fixed` without prices, and after an import `fixed` with prices.

**Cause.** The query took every begun period as fixed, while the import let one take a region's first prices.

**Fix.** Both use `MarketLedger.acceptsFirstPrices`.

**Cost.** None.

**Test.** `MarketLeaderTest.aBegunPeriodIsNotFixedWhileItCanTakeARegionsFirstPrices`
