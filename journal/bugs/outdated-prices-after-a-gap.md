# New instructions were paid at outdated prices after a gap

- **Found by:** the model that wrote the restore, which listed it as a limit.
- **Symptom:** `restore --accept-gaps` lost an import of prices. The leader carried the older ones forward, and each new instruction fixed them for its periods, where no import could correct them.
- **Cause:** the replicated state did not record that its imported prices might not be the latest.
- **Fix:** after a gap under `gb-balancing`, the restore appends entry 110, which removes the imported prices. An instruction for a later period is refused with `missing_prices` until they are imported again.
- **Cost:** that import is one more step before dispatch resumes.
- **Remains:** a period that has begun, and an instruction that was accepted before the restore, keep the prices that survive. A restore that loses only the journal's end resets nothing.
- **Tests:** `MarketLeaderTest.refusesALaterPeriodAfterAPriceResetUntilPricesAreImported`, `RestoreGapSpansTest.carriesNoPricesOverAGapUnderGbBalancing`.
