# Two commands misreported a meter correction's change

- **Found by:** a model acting as a tester, in a month end on a real cluster.
- **Symptom:** `explain` showed -68 pence for each of seven corrections that changed a region by -68 in all. `reading show --preview` gave 0 once the correction was published.
- **Cause:** `explain` repeated the region's total on each row. The preview added the proposal to a revision that already had it.
- **Fix:** only a region's last row has the total. The preview compares the net with the proposal and without it.
- **Tests:** `MeterCorrectionTest.explainsARegionsChangeOnceForSeveralCorrections` and `revisesAPeriodAndKeepsItsOriginalReadings`.
