# A stopped shard kept a Java hub's other readings unacknowledged

**Found by** a model that tested the gateway.

**Symptom.** With one of two shards paused for 14 s, Java hubs had no reading acknowledged.

**Cause.** The healthy shard's readings were committed, but every message also had one for the paused shard, and so got PUBACK 0x97. The
client kept and resent all of them, again mixed.

**Fix.** `ReadingStore` keeps the slots of such a message apart from the others. Each second 32 of them get a message of their own, and a
success returns the slot to the others, whose backlog goes first. The protocol does not tell a client its shards, and is unchanged.

**Cost.** During an outage a hub sends up to 33 more messages a second, each of which may reach the failure listener. A hub of 1,000
batteries needs about 32 s to sort its slots.

**Test.** `BatteryClientTest.separatesTheSlotsOfADeferredMessageUntilTheHealthyOnesAreAcknowledged`.
