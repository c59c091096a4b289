# After a rolling restart, a level released the homes that it had to hold

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Forty homes of 1 kW were held. After a restart of their gateway and then of the leader, a level of -5 kW gave +33 kW for 5 s. Repeating a level of 8 kW gave 32 kW.

**Cause.** A new gateway cannot measure a held battery's home, and a new leader's mean started at 0 W, which a split took for a region without homes.

**Fix.** Each battery's own use is [journaled](../own-use.md), and splits read it.

**Test.** `OwnUseTest.reachesALevelAfterAGatewayAndTheLeaderHaveRestarted`.
