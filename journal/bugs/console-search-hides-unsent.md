# A search showed an unsent instruction as `completed`

**Found by.** A model that used the console in Chromium.

**Symptom.** A booking whose only battery with power was offline appeared grey and `completed` in a search by id, if another battery was idle.

**Cause.** A search's answer has no `unsent`, and the console's fallback took a battery that needed no setpoint for a delivery.

**Fix.** An idle battery counts only for an instruction without power.

**Cost.** None.

**Test.** `ConsoleLabelsTest.countsAnIdleBatteryAsDeliveredOnlyWithoutPower`.
