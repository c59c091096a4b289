# A correction of late readings was added to a right baseline

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** five homes sent an outage's seconds as 0 J, and a meter correction restored their 100 kJ. Beside five newcomers, a right 999 kW became 1,297 kW.
- **Cause:** the revision added each correction to the leader's value, although the leader had not measured the late readings.
- **Fix:** it adds only the corrections of timely readings. The others move the bounds that the readings allow.
- **Remains:** a fault that also spoilt the stored own use stays in the baseline as far as missing readings allow. That is a known issue.
- **Test:** `MeasurementRevisionTest.addsNoCorrectionOfReadingsThatTheLeaderNeverMeasured`.
