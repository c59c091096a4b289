# A cease that reached no battery was "completed"

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** Its look-up by id was grey.

**Cause.** The badge depended on an event among the latest 100.

**Fix.** An instruction that completed without one confirmed or idle battery is red.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsThatACeaseReachedNoBattery`.
