# The console warned of a healthy region without an instruction

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an error of 18 W was amber, and ranked above unavailable batteries.
- **Cause:** the tolerance was 5% of 0 W.
- **Fix:** it is 5% of the expected output, and at least 100 W.
- **Tests:** `ConsoleAccuracyTest.showsNoWarningForTheNoiseOfHomesWithoutAnInstruction`.
