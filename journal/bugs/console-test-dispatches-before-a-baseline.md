# The console's test of a day's total dispatched before any baseline existed

- **Found by:** the test suite.
- **Symptom:** `ConsoleSettlementTest` timed out in one full run, waiting for a total other than 0.
- **Cause:** Its first instruction came a second or two after the batteries first connected. Where that preceded their first measurement, the statements had `seconds_without_baseline`, and the new algorithms pay nothing for those.
- **Fix:** The set-up first waited for three periods with readings. That wait was removed with [the race itself](instruction-before-first-measurement-is-unpaid.md).
- **Tests:** `ConsoleSettlementTest.totalsTheWholeDayOnEveryPageAndClosesTheStatementOnAnEmptyDay`.
