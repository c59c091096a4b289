# The count of refusals was 0 after a reload

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** An earlier refusal was missing, and nothing said so.

**Cause.** The page counts only the events that it samples.

**Fix.** The count states since when the page has watched.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.statesTheTimeThatTheRefusalCountCovers`.
