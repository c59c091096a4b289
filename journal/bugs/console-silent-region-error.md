# The fleet's error counted a silent region as 0 W

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** A region without readings added its whole level to the error.

**Cause.** The sum used `metered_w` regardless of `reporting_count`.

**Fix.** The error is shown as not known, and the metered power in amber.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsNoFleetErrorWhileARegionIsSilent`.
