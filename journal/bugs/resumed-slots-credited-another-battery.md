# Resumed slots credited another battery

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A correct MQTT.js hub's resends were acknowledged and counted for its other battery. In one case a half-open connection had
older slots. In another, two concurrent connections shared a client id; Paho's resends were then never taken. No release had this bug.

**Cause.** To answer a blocked hub, the gateway attached the batteries of the newest table that it knew for the client id. That table could
be stale, or another connection's.

**Fix.** The gateway attaches only what the hub names, and a table can only refuse a resend. A client id has one table for each disjoint set
of batteries. A gateway that knows a connection's table to be obsolete sends its replacement. Resuming was removed because tables in memory
cannot be known to be current.

**Cost.** A hub that alternates a slot between disjoint sets of batteries, with unacknowledged readings, was not detected until [a later fix](undetected-renumbering.md).

**Tests.** `HubResendTest.attachesNoBatteryThatTheHubDidNotName`, `restartedGatewayIgnoresTheSlotsOfAHalfOpenConnection` and
`doesNotCompareTheSlotsOfConcurrentConnectionsWithOneClientId`.
