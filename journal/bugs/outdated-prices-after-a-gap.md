# Instructions were paid at outdated prices after a gap

- **Found by:** the model that wrote the restore, which listed it as a limit.
- **Symptom:** `restore --accept-gaps` lost an import of prices. The leader carried the older ones forward, and each new instruction fixed them for its periods, where no import could correct them.
- **Cause:** the replicated state did not record that its imported prices might not be the latest.
- **Fix:** after a gap or a lost end under `gb-balancing`, the restore appends entry 110, which removes the imported prices. Instructions are refused with `missing_prices` until they are imported again.
  Under `gb-balancing/4` it also marks each open period that has prices or an instruction. The next import of such a period is journaled as entry 112, which settlement applies even after the period has closed.
- **Cost:** that import is one more step before dispatch resumes. No verifier can tell that a restore really lost prices, so a dishonest cluster could restate any. The statement therefore shows a restatement
  that changes final prices, and `audit` raises an alarm for it, as for a meter correction.
- **Remains:** periods under the released algorithms keep the prices that survive, and so does a fixed baseline.
- **Tests:** `LostPriceImportTest`, `MarketRoutesTest`, `MarketLeaderTest.refusesEveryPeriodAfterAPriceResetUntilPricesAreImported`, `BaselineRuleTest.restatesThePricesOfAClosedPeriod`, `AuditAlarmTest`, `RestoreGapSpansTest`.
