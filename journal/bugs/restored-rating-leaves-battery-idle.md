# A rating that was lowered and soon restored left its battery idle

**Found by** a model that checked client histories on a running cluster.

**Symptom.** Two of four batteries had their rating lowered by 0.5% for 0.3 s. They were at 0 W 20 s later, and no shortfall was journaled.

**Cause.** The gateway [stops a setpoint above the rating](setpoint-above-lowered-rating.md) and relied on a re-split to follow. The leader saw setpoints that fit the restored rating, and made none.

**Fix.** An enrolment that fits the last setpoint makes the gateway send that again, unless the battery follows it.

**Test.** `EnrolmentChangeTest.batteryResumesItsSetpointWhenALoweredRatingIsRestoredBeforeAResplit`.
