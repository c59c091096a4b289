# `market show` omitted the measured baseline

- **Found by:** a model acting as a tester, on a real cluster.
- **Symptom:** for a period without an instruction it printed `none imported`, although it promises the inputs that would settle one.
- **Cause:** the query read only the journaled measurement of a covered period.
- **Fix:** it asks the leader for the measurement that an instruction would get now.
- **Test:** `HomeBaselineTest.showsTheMeasuredBaselineOfAPeriodWithoutAnInstruction`.
