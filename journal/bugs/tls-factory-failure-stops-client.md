# One exception from the TLS factory stopped `BatteryClient` for good

**Found by** a model acting as a tester, whose factory read credentials that were being replaced.

**Symptom.** No further attempt in 90 s, and nothing for the failure listener.

**Cause.** `TcpConnector` called the factory in a Netty listener, which only logs an exception. The attempt's promise never completed.

**Fix.** The exception closes the channel and fails the attempt, which is retried after the usual backoff.

**Test.** `GatewayConnectorTest.failsAndClosesTheSocketIfTheTlsFactoryThrows`.
