# Api nodes held different telemetry samples

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an api node that was paused for 8 s never had those samples, although its peer served them.
- **Cause:** the leader kept only its latest sample.
- **Fix:** it keeps ten minutes of them, about 15 MB for 330 regions, and answers with the first that the node lacks. A new leader has none of its predecessor's, so a pause across a change of leader still leaves a gap on that node.
- **Tests:** `TelemetrySampleTest.givesAnApiNodeTheSamplesThatItMissed`.
