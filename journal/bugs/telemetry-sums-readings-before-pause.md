# Telemetry summed readings from before a pause

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after a pause of all nodes, a sample had a total of 402 kW that was 12 s old.
- **Cause:** the leader counts a pause as less than a timeout, so that it does not give up its gateways. Their summaries therefore did not expire.
- **Fix:** a region has no total while the readings of any one gateway have a mean age over 6 s. The first fix took the mean of all gateways, so a sample mixed old and new sums once some had reported again.
- **Tests:** `TelemetrySampleTest.hasNoTotalOfReadingsFromBeforeAPauseOfAllNodes`, `hasNoTotalThatMixesNewReadingsWithThoseFromBeforeAPause`.
