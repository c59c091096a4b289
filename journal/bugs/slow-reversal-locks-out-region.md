# A slow reversal locked out a region

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Inverters of 90 W/s became `not_delivering` as they passed 0 W, and gave -10 kW of -90 kW.

**Cause.** Every reading below a tenth of the setpoint counted as a failure, whatever its movement.

**Fix.** The count restarts each time the output has come a tenth of the setpoint nearer than before.

**Test.** `SlowDeviceTest.keepsInvertersThatRampTowardsAReversal`.
