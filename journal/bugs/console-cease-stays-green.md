# A cease stayed green after the region was dispatched again

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** The dialog and its banner kept their result.

**Cause.** They polled only the cease's delivery, which no longer changes.

**Fix.** They also poll the levels, and name each region with a later instruction.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.endsTheSuccessOfACeaseWhenTheRegionIsDispatchedAgain`.
