# Switched-off homes counted for ever, and the shortfall was hidden

**Found by** a model acting as a tester, on a real cluster. Journaling own use had caused it. A model that reviewed the first fix found its three faults.

**Symptom.** Five of 20 batteries were switched off. A level of 20 kW gave 10 kW, with a `shortfall_w` of 0, and excluding them changed nothing.

**Cause.** An offline battery's own use counted without a limit, in the level and in the reported error. The first fix counted 12 hours in the leader's memory, and dropped the value 8 s before settlement did.

**Fix.** The shortfall is shown. The period from which the value no longer counts is journaled: the next one after an exclusion, and otherwise 12 hours ahead.
Until then the output stays short; [own-use.md](../own-use.md#offline-homes) says why.

**Test.** `OwnUseTest.countsTheHomesOfBatteriesThatStayOffline` and `dropsTheHomeOfAnOfflineBatteryThatIsExcluded`, `OwnUseExpirerTest`, and `MeasuredBaselineTest.dropsAnExpiredOwnUseFromTheStartOfItsPeriod`.
`known-issue-tests/homes/test_switched_off_homes_count_forever.py` still fails, because it expects the level before the period's end.
