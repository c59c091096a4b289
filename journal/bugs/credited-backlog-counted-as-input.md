# Backlog under credit counted as input

**Found by** a model that tested readings.

**Symptom.** A battery within its credit got DISCONNECT 0x96 if it published on a second connection, or sent one reading in each message.

**Cause.** The allowance went to the subscriber's connection, and the next packet cut it to one burst.

**Fix.** The allowances for credit and confirmations belong to the device. Credit is counted in readings, and refunded after a backlog
message is decoded. It has no cost.

**Test.** `InputLimitTest.doesNotChargeBacklogUnderCredit`.
