# Old figures looked current after a change of view

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** With the api node paused, the figures of an earlier visit or another region stayed black for 5 s.

**Cause.** Only a failed poll turned them grey.

**Fix.** Leaving a view or changing the region does too.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.marksFiguresAsOldUntilTheSelectedViewHasLoaded`.
