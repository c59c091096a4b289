# Back restored "Pause list" over an empty list

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** The list stayed empty.

**Cause.** The browser restored the checkbox, but not the rows.

**Fix.** The checkbox is not restored.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.returnsToAListThatMatchesItsPauseButton`.
