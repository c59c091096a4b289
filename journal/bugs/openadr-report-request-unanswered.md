# OpenADR answered a report request wrongly, or not at all

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a request for peak demand got the mean. A request of an event without intervals got no report and no refusal.
- **Cause:** `readingType` was not read, and an empty selection was no error.
- **Fix:** both are refused as `unsupported_report`, and each report names its reading type.
- **Tests:** `EventTest.refusesAReportOfPeaksOrWithoutIntervals`.
