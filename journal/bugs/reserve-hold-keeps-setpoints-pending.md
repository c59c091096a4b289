# A reserve hold kept an ended booking's setpoints pending

- **Found by:** a model acting as a tester.
- **Symptom:** a completed booking's status had `pending` setpoints for as long as a reserve held a battery, and its counts grew every ten minutes.
- **Cause:** a hold has the index of the last instruction, since batteries follow no older one, and its delivery was counted for that instruction.
- **Fix:** an open delivery records that it is a hold between spans, and is then left out of the instruction's counts.
- **Tests:** `RestrictionTest.countsNoReserveHoldAmongTheSetpointsOfAnInstructionThatHasEnded`.

The history check still counted such holds, and failed `DL16_WRONG_DELIVERY_COUNTS` until its model left them out too.
