# Moved and retired homes counted for 45 s

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** After 10 of 40 homes had left, a level of 60 kW gave 50 kW for 45 s, which was settled as a shortfall.

**Cause.** The loop took any fall of the reporting count for an outage.

**Fix.** A [battery's own use](../own-use.md) leaves the region with it.

**Test.** `OwnUseTest.replacesTheHomesOfRetiredBatteries`.
