# One day's total stood under another day's date

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** After Back, the date field kept the later day.

**Cause.** The field was never updated while it had the focus.

**Fix.** It is updated when the day changes, and the total names its date.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsTheDateOfTheTotalAfterBack`.
