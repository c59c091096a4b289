# Homes without readings were reported as a shortfall

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** A region gave exactly its 7 kW, and `shortfall_w` was 6,800.

**Cause.** A held battery without readings was assumed to deliver, but a released one counted as 0 W.

**Fix.** It counts with its [journaled own use](../own-use.md).

**Test.** `SlowDeviceTest.reportsNoShortfallForHomesWithoutReadings`.
