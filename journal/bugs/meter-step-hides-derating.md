# Meters with steps of 10 Wh hide a derating for about a minute

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Half of 20 inverters derated from 3,000 to 1,000 W. 30 to 50 s later the region gave 41 to 45 kW of 60 kW, and `/v1/regions` reported 57 to 62 kW.
- **Cause:** `ResponseMonitor.estimateOutput` takes the value within each battery's bounds that is nearest to its command, and a new run starts with bounds of a whole step. The region's summed energy is never compared with that (read, not traced).
- **Fix:** None yet.
- **Tests:** `known-issue-tests/homes/test_meter_step_hides_derating.py`, which is expected to fail.
