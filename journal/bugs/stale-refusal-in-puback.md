# A valid message got the refusal of an earlier one

**Found by** a model that tested readings.

**Symptom.** After a message with a refused reading got 0x87, the next one with its packet id got 0x83.

**Cause.** Only a success removed the stored refusal. `BatteryClient` had the same mistake, and could report a committed reading as refused.

**Fix.** Every answer removes it, at both ends. It has no cost.

**Tests.** `GatewayReportTest.forgetsTheRefusalOfARejectedMessage`, `BatteryClientTest.forgetsTheRefusalsOfARejectedMessage`.
