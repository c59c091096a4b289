# Failed batteries that were held at 0 W were not offset until a rotation

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Six held batteries refused every setpoint and served their homes. For 50 s after they had become `not_delivering`, a level of 8 kW gave 14 kW.

**Cause.** A failure caused a re-split only if the battery had power, so these still counted as held.

**Fix.** `SetpointFit` takes a failed battery that is held at 0 W for a misfit.

**Test.** `OwnUseTest.offsetsFailedBatteriesThatWereHeldAtZeroBeforeTheNextRotation`.
