# A meter's steps hid a derating for a minute

- **Found by:** a model acting as a tester.
- **Symptom:** ten of 20 inverters with 10 Wh meters derated from 3,000 W to 1,000 W. From 30 to 50 s later the region gave 42 kW of 60 kW, and reported 57 to 61 kW.
- **Cause:** a run's energy is wrong by up to a step at each end, so it took two steps to end the run, and two more for the next run to exclude the old power.
- **Fix:** the time since the last step also bounds the power of a held battery, and the next run keeps those bounds. A step may be 2 s late.
- **Result:** over 300 phases, one monitor's mean prediction is 1,189 W from 20 to 30 s after the change, where it was 2,749 W. After the limit's end it is 2,913 W instead of 1,018 W.
- **Limit:** at 3,000 W such a meter steps each 12 s, and at 1,000 W each 36 s. Nothing shows the change before the first step is overdue.
- **Tests:** `CoarseMeterTest.findsAChangeOfALimitWithinThirtySeconds`, `CoarseMeterLevelTest.reportsAndCorrectsAnUndeclaredLimit`.
