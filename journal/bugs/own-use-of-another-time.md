# A second outage halved a right baseline

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** five homes of 100 kW sent their measured seconds late, rose to 300 kW, and were offline again as the instructed period began. Beside five newcomers, the leader's 1.17 MW was revised to 0.59 MW.
- **Cause:** the revision subtracted each offline entry's own use from the leader's value, which had never contained it.
- **Fix:** the leader's total is [clamped once](../revised-measurements.md#which-value) to what all readings allow.
- **Cost:** an outage over a period's start was corrected exactly beside a newcomer. It is now corrected only beyond the newcomer's rating, which is a known issue.
  `keepsTheOwnUseOfABatteryThatConnectedLater` and two rows of `keepsTheOwnUseOfABatteryThatStaysSilent` therefore expect the leader's value.
- **Test:** `MeasurementRevisionTest.keepsARightBaselineBesideAnOwnUseOfAnotherTime`.
