# A booking on derated inverters was not reported at risk

- **Found by:** a model acting as a tester.
- **Symptom:** four of ten inverters derated without declaring it. A booking of 45 kW got 77%, and no `at_risk` event.
- **Cause:** the periodic check used only the journaled capacity, which such a battery keeps.
- **Fix:** it [also counts](../booking-monitor.md) the predicted loss that the trim has no capacity for.
- **Tests:** `BookingMonitorTest.reportsAnUndeclaredLimitThatOtherBatteriesCannotMakeUpFor`, `reportsNoLossWhileSlowInvertersFollowARamp`.
