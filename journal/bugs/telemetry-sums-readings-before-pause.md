# Telemetry summed readings from before a pause

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after a pause of all nodes, a sample had a total of 402 kW that was 12 s old.
- **Cause:** the leader counts a pause as less than a timeout, so that it does not give up its gateways. Their summaries therefore did not expire.
- **Fix:** a region whose readings have a mean age over 6 s has no total. While only some gateways have reported again, the mean can be lower, and one sample can still mix old and new sums; its `age_ms` shows that.
- **Tests:** `TelemetrySampleTest.hasNoTotalOfReadingsFromBeforeAPauseOfAllNodes`.
