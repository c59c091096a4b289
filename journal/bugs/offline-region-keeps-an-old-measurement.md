# A region that was wholly offline, or had no samples beside a reserve, had a wrong baseline

- **Found by:** models acting as testers, in the code. Tests then showed both.
- **Symptom:** After 700 s offline, a region's measurement still named seconds from before the outage, so late readings could not revise it. A region without samples had 600 W for 400 W beside a reserve hold.
- **Cause:** No sample was taken unless a battery reported. The sum of own use included batteries that are held at their reserve.
- **Fix:** A region whose batteries are all offline is sampled from their stored own use. The sum leaves out the held batteries.
- **Tests:** `HomeBaselineTest.keepsMeasuringARegionThatIsWhollyOffline`, `MeasuredBaselineTest.countsABatteryAtItsReserveAsZeroInARegionThatHasNoSamples`.
