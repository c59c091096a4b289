# The Java client kept the backlog of a battery that left during a metering outage

**Found by** a model that tested the Java client under faults.

**Symptom.** A shard was paused for 25 s, and a battery changed its hub meanwhile. 75 s later the statements had 20 of its 37 readings from before
the change. The old hub held the others until its connection ended.

**Cause.** PUBACK 0x97 defers a slot, and the client takes a deferred slot whose `attach` is refused for one that has no valid readings left. It
cleared the deferral only in the first 30 s of a connection.

**Fix.** It clears the deferral at the slot's first refusal, and at the second, fourth, eighth and so on. Refusals are 30 s apart.

Retrying only after 0x97 was rejected: a message that also has a reading from after the change gets 0x87. Retrying at every refusal would make
a replaced hub of 16,384 batteries resend up to 32 million readings every 30 s.

**Cost.** A slot with readings from after the change resends one message 15 more times in its first two weeks. After a long outage, the
retry may come as long again after its end. Valid readings that share a message with later ones are counted, but stay unacknowledged.

**Test.** `BatteryClientTest.retriesTheBacklogOfASlotThatIsRefusedLateAtGrowingIntervals`.
