# Two hubs with one identity were both dispatched

**Found by** a model that tested readings and hubs.

**Symptom.** Two hubs with one certificate and the same battery ids used one gateway. Their batteries stayed `available`, and both hubs applied setpoints.

**Cause.** The history of boot ids was part of the session, and each `attach` of a hub starts a new session.

**Fix.** `IdentityMonitor` outlasts sessions. It takes a previous boot id as a conflict only with a higher uptime, so a resent status is none. A conflict
now lasts 60 s from when it is recorded; before a session's first status, it used to end 60 s after the gateway's start.

**Cost.** One small object for each battery that a gateway has held.

**Test.** `GatewayDeliveryTest.detectsTwoDevicesThatDisplaceEachOthersSession`.
