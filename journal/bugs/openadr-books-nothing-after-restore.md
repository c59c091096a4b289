# OpenADR booked nothing after a restore

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** every booked interval was reported as `overridden`.
- **Cause:** the restore's cease was taken for another caller's.
- **Fix:** a cause with a restore's id is no override, so the next id is booked.
- **Tests:** `EventTest.takesOnlyAnotherCallersEntryForAnOverride`.
