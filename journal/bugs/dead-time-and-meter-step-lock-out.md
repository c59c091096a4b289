# A dead time and a 10 Wh meter together locked out healthy batteries

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Of 30 exact batteries with a dead time of 15 s, 6 to 9 became `not_delivering`.

**Cause.** The allowances for the dead time and for one step ran at the same time, although those delays add.

**Fix.** Readings of 0 J count towards a step only after the response time. A dead inverter that reads exactly 0 J is now found after 59 s at 3 kW, instead of 49 s. One that reconnects in that state keeps the shorter rule.

**Test.** `SlowDeviceTest.addsTheDeadTimeToTheTimeOfAMeterStep`.
