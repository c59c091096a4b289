# After the upgrade, a reserve hold kept a region on the previous release's baseline

- **Found by:** a model acting as a tester, once, on a real cluster.
- **Symptom:** A baseline of 10,854 W included 1,800 W of batteries that had left, and `audit` raised `baseline`.
- **Cause:** Probably one battery was held at its reserve and so had no own use, without which the leader repeats its last measurement. A test shows that, but the run was not repeated.
- **Fix:** Such a battery has 0 W, and needs no value. A battery that has been held by an instruction since before the upgrade still has that effect.
- **Tests:** `MeasuredBaselineTest.countsABatteryAtItsReserveAsZeroInARegionThatHasNoSamples`.
