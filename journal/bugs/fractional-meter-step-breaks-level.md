# Meters with steps of 2.5 Wh made a region give 2.7 times its level

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Twenty homes gave 11 kW for 4 kW, without any fault.

**Cause.** `MeterFilter` knew only steps that divide 10 Wh in whole watt-hours, and took any other meter for exact. A reading of 0 J between two steps then became the home's power.

**Fix.** The readings' greatest common divisor becomes the step once one reading differs from both neighbours by it. The run restarts before that step: without that, homes with 6.25 Wh meters still gave 8.2 kW.

**Test.** `SlowDeviceTest.holdsALevelWithAnyMeterStep`.
