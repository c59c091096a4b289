# A gathered low step drained its batteries before the peak

- **Found by** a model that tested the change that avoids setpoints below 100 W.
- **Symptom.** A long step of 500 W on ten batteries stayed on the same five. The peak of 2,000 W that followed ran at 1,000 W.
- **Cause.** `SetpointColumn.scaleToDeliverable` chose by offset alone, so each re-split chose the same batteries.
- **Fix.** It chooses those whose usable energy most exceeds their share of the level's remaining energy. The rotation of each minute then replaces
  a battery that has lost a charge level.
- **Rejected.** Batteries without a setpoint at the peak have the most to spare, but only the peak's column is checked for batteries that fail.
- **Cost.** A sort for each gathered column, and up to one re-split a minute during such a step.
- **Test.** `MinimumSetpointTest.lowStepFitsTheEnergyOfEachBattery`. Its expected-to-fail form required the first setpoints to last the whole step,
  which only undeliverable ones could. It now drains the batteries, and checks their energy and the delivered power in each second.
