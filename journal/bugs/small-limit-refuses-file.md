# One small limit refused a whole file

- **Found by:** a model acting as a tester.
- **Symptom:** a limit of 88 W among limits in the thousands was taken for kilowatts.
- **Cause:** each row was judged alone.
- **Fix:** a file is in watts if half of its limits are 1,000 or more, and the answer then warns of the small ones. Any other file, and a reserve under 100, is still refused.
- **Tests:** `CsvReaderTest.readsASmallLimitBesideLargeOnes`.
