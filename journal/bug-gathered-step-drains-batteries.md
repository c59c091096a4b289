# A gathered low step drains its batteries before the peak (open)

**Found by** a model that tested the change that avoids setpoints below 100 W.

**Symptom.** A long step of 500 W on ten batteries goes to some of them, which lack the energy for it and for the peak that follows.

**Cause.** `SetpointColumn.scaleToDeliverable` does not check each battery's energy.

**Why it is open.** It was found too late for a fix. Without gathering, inverters would deliver nothing of the step.

**Test.** `MinimumSetpointTest.lowStepFitsTheEnergyOfEachBattery`, which is expected to fail.
