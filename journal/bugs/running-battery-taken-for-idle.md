# A battery that another gateway had started was taken for idle

**Found by** a model that read the delivery code. A simulated cluster confirmed it.

**Symptom.** A gateway sent a battery 0 W and paused. Another gateway started the battery under a re-split of the same instruction. Back on its first connection, the battery got no stop.

**Cause.** The first gateway took every reading of that instruction as the result of its own 0 W setpoint.

**Fix.** It does so only if the reading shows no output, or if that setpoint is the region's latest.

**Cost.** A battery that is still ramping down at the next entry gets one more stop.

**Test.** `SparseDeliveryTest.stopsIdleBatteryThatAnotherGatewayStartedUnderTheSameInstruction`.
