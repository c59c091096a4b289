# Losing the leader and a gateway raised the output by a third

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** A level of 24 kW gave 31.6 kW for 6 s.

**Cause.** The new leader had no mean home. It kept the missing homes as an excess, and reduced that for each returning battery, also for a held one.

**Fix.** A battery without a settled reading counts with its [journaled own use](../own-use.md).

**Test.** `OwnUseTest.keepsALevelWhenTheLeaderAndAGatewayFailTogether`.
