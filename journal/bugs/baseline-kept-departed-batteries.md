# A baseline kept the batteries that had left its region

- **Found by:** a model acting as a tester, on a real cluster.
- **Symptom:** five of ten homes of 100 kW moved away, and the region's baseline stayed at 1 MW. Doing nothing was paid as an import of 500 kW.
  A region that was merged into another kept its last baseline for good, and was paid without having a battery.
- **Cause:** a measurement had no record of the batteries in it. The meter dropped each sample with under 98% of the greatest count, which was every sample after a move, and took none where nothing reported.
- **Fix:** the meter keeps powers relative to the own use that has been transferred to the region, so a battery takes its part along, also during an instruction. A period's baseline includes
  the moves that are planned for it, and a region without batteries has 0 W. See [the design](../baseline-of-the-enrolled-batteries.md).
- **Tests:** `MeasuredBaselineTest.subtractsTheBatteriesThatWillLeave`, `SteadyHomesTest`.
