# A clock 4 s slow put instructed output into a revised baseline

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one hub's clock was 4 s behind, and one reading of another hub was late. A right 999 kW was revised to 1,349 kW.
- **Cause:** a reading that names an instruction was left out only if it was over 5 s old. These were younger, but followed the leader's measurement.
- **Fix:** every such reading is replaced by the mean of its battery's others. It still counts towards the cap that starts a revision.
- **Tests:** `MeasurementRevisionTest.leavesOutTimelyReadingsThatNameAnInstruction` and `capsTimelyReadingsThatNameAnInstruction`.
