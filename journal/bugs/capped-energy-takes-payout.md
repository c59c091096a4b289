# A faulty meter took its neighbours' payout

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one of ten meters read nine times too high. Its household got 76% of the region's pay, although the statement had capped its energy.
- **Cause:** `pro-rata/1` weighs each battery's uncapped energy, and then deducts the capped energy from all batteries equally.
- **Fix:** `pro-rata/2`, the new default, limits each battery's energy to its rating in the registry, in both directions. Publishing each battery's capped energy was not chosen, because it would not repair periods that are already signed. `--rule pro-rata/1` recomputes an earlier run. It costs one more pass over the registry for each period.
- **Tests:** `PayoutTest.limitsAFaultyMetersWeightToItsRating`, which runs both rules; `PythonPayoutTest`.
