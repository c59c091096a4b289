# The Java client took readings with a wrong slot

**Found by** a model that read the client.

**Symptom.** `addBacklog(0, readings)` sent a reading with slot 1 as that of the second battery. After `addReading` with a slot that has no device, no later reading was sent.

**Cause.** Neither method checked the slots.

**Fix.** Both throw `IllegalArgumentException`, and take nothing. Renumbering the rows was rejected, since the client cannot tell which of the two slots is meant.

**Cost.** A program that passed several slots in one queue, against the documentation, must split it.

**Tests.** `BatteryClientTest.refusesABacklogWithAReadingOfAnotherSlot` and `keepsReportingAfterAReadingOfAnUnknownSlot`.
