# Telemetry named a superseded instruction

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after a pause of all nodes, a sample had the previous instruction 4 s after the feed said that it was superseded.
- **Cause:** the sample read the applied schedule at the present time, while an earlier entry was appended but not applied.
- **Fix:** it takes its time first, and reads the state once every appended entry is applied. A sample can be one commit later.
- **Tests:** `TelemetrySampleTest.namesAnInstructionThatWasAppendedBeforeTheSample`.
