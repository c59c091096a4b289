# Telemetry had the wrong status without a leader

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a new stream got 200 and no sample. A standard `EventSource` that resumed at a restarted api node got 503, and stopped for good.
- **Cause:** the node refused exactly while it had never had a sample.
- **Fix:** it refuses a stream that it has nothing for while its last sample is over 5 s old. Any 503 to a request with `Last-Event-ID` becomes an empty stream, which a standard client retries.
- **Tests:** `TelemetryTest.refusesANewStreamWithoutALeaderButKeepsAnEventSourceRetrying`.
