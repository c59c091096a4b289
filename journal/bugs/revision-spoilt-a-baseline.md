# A revision could make a baseline worse

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** late readings of 0 J revised a right 2 MW to 1.17 MW in a region with newcomers. A hub whose clock was 12 s slow put instructed output into the baseline. Readings of 41 kJ in every second gave 5 kW batteries a baseline of 34 kW each, also without a revision.
- **Cause:** the revision shared the leader's assumption equally between late and absent batteries, took every reading that named a measured second, and had no cap.
- **Fix:** it moves [only as far as the readings prove](../revised-measurements.md#which-value), leaves out readings that name an instruction, and caps each battery as an assessment does.
- **Tests:** `MeasurementRevisionTest.movesOnlyAsFarAsTheReadingsProve`, `gainsNothingFromSelectedReadings`, `leavesOutLateReadingsThatNameAnInstruction` and `allowsOneMeterStepInTheMeasuredSeconds`.
