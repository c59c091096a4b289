# A hub stayed on a gateway that was cut off before its first attachment

**Found by** a model that tested [the fix for silent gateways](hub-stays-on-silent-gateway.md).

**Symptom.** A hub connected in the 2 s before a cut-off gateway closed its port. After 60 s none of its 232 readings was acknowledged.

**Cause.** The lookup of an `attach` has no timeout. A hub without an attached slot sends no reading, so it has no timeout either, and no status, so it gets no
`failover`. The gateway still answered its PINGREQs.

**Fix.** A gateway whose grant is 6 s old disconnects a hub that has a pending lookup and no session. This also covers released firmware, which a timeout in
`BatteryClient` would not. A timeout on the lookup alone was rejected: it would disconnect hubs from a healthy gateway during a reconnection storm.

**Cost.** In an outage of the whole cluster such a hub reconnects, as an attached one does.

**Tests.** `HubResendTest.cutOffGatewayDisconnectsOnlyAHubWithoutAnAttachedSlot`.
