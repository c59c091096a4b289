# The console marked a cluster's first day as partial for good

**Found by.** A model that tested the console in Chromium.

**Symptom.** Its total was amber, "without 22 ended periods", although every statement was published.

**Cause.** The fix for partial totals counted periods from midnight, not from `settlement_start`.

**Fix.** It counts from the later of the two.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.expectsNoStatementBeforeTheSettlementStart`.
