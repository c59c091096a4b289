# The console's test of a day's total dispatched before any baseline existed

- **Found by:** the test suite.
- **Symptom:** `ConsoleSettlementTest` timed out in one full run, waiting for a total other than 0.
- **Cause:** Its first instruction came a second or two after the batteries first connected. Where that preceded their first measurement, the statements had `seconds_without_baseline`, and the new algorithms pay nothing for those.
- **Fix:** The set-up waits for three periods with readings. The assertions are unchanged.
- **Tests:** `ConsoleSettlementTest.totalsTheWholeDayOnEveryPageAndClosesTheStatementOnAnEmptyDay`.
