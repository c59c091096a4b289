# The console blamed the wrong cause for a revision

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after a meter correction, a revision had no cause, or only "late readings".
- **Cause:** `renderCauses` did not read `meter_corrections`.
- **Fix:** it names each correction that the previous revision lacked.
- **Tests:** `ConsoleAccuracyTest.namesANewMeterCorrectionAsTheCause`.
