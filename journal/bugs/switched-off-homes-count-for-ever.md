# Switched-off homes counted for ever, and the shortfall was hidden

**Found by** a model acting as a tester, on a real cluster. Journaling own use had caused it.

**Symptom.** Five of 20 batteries were switched off. A level of 20 kW gave 10 kW, with a `shortfall_w` of 0, and excluding them changed nothing.

**Cause.** An offline battery's own use counted without a limit, in the level and in the reported error.

**Fix, in part.** The shortfall is shown, and the value is dropped after an exclusion or 12 hours. Until then the output stays short; [own-use.md](../own-use.md#offline-homes) says why.

**Test.** `OwnUseTest.countsTheHomesOfBatteriesThatStayOffline`, `dropsTheHomeOfAnOfflineBatteryThatIsExcluded` and `OwnUseExpirerTest`. `known-issue-tests/homes/test_switched_off_homes_count_forever.py` is expected to fail.
