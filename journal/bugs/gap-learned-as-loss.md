# A gap between instructions was learned as an inverter's loss

**Found by** a model that tested dispatch with lossless batteries.

**Symptom.** 10 kW was sent again about 0.45 s after each 10 kW instruction ended. The region then ran at up to 17 kW for 2 to 4 s.

**Cause.** `ResponseMonitor` saw only the setpoint at the middle of each second. That looked unchanged, so a partial second counted as settled evidence.

**Fix.** A reading is the first of a new command if the battery may have stopped or had another power since the last one, or if a point of its profile lies in or near that second.

**Cost.** A real loss is learned a few seconds later after each such event. The last evidence stands meanwhile.

**Test.** `ControlLoopTest.gapBetweenInstructionsIsNoLoss`.
