# OpenADR reports covered the wrong intervals

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** `startInterval` shifted historical reports by one. The intervals after the last full report were never reported, `frequency` alone gave one report, and reports ran past the event's `duration`.
- **Cause:** the selection followed the OpenAPI file's short descriptions, and not the examples of section 7.5 of the User Guide.
- **Fix:** a historical report ends with `startInterval`, a last short report is sent, `frequency` is the default of `numIntervals` in a repeated report, and intervals are truncated first.
- **Tests:** `EventTest.reportsEveryIntervalUpToTheEventsEnd`.
