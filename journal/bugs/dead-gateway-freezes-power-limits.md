# A dead gateway froze every battery's power limits after a failover

**Found by** a model that read the delivery code. A simulated cluster confirmed it.

**Symptom.** A gateway and the leader failed together. A limit that a battery declared on another gateway was not journaled 4 s later.

**Cause.** A new leader journaled no limits until every registered gateway had reported, so as not to lift those that it did not know yet.

**Fix.** Until then, it journals only stricter limits. This costs nothing.

**Test.** `GatewayDeliveryTest.journalsDeclaredLimitWhileAnotherGatewayHasNotReported`.
