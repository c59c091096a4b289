# An offline battery cost pay, or earned what its readings contradicted

- **Found by:** a model acting as a tester, on a real cluster.
- **Symptom:** two of 20 batteries never connected. The others delivered the whole level, and 10% of the pay was charged. A depot that was offline kept charging at 1 MW through an instruction of 0 W,
  replayed every reading, and was paid in full.
- **Cause:** settlement gave each listed battery an equal share of the baseline, whether or not the baseline included it, and as a floor under its readings.
- **Fix:** the offline entry carries each battery's own use, which is also its part of the baseline. Under `pay-as-instructed/5` and `gb-balancing/4` that replaces only missing readings.
  [The design](../baseline-of-the-enrolled-batteries.md#offline-batteries) says what a payee can still gain.
- **Tests:** `BaselineRuleTest.givesAnOfflineBatteryItsOwnPartOfTheBaseline` and `neverCompletesAnOfflineBatterysDeliveryWithAssumedReadings`.
