# One failing device kept a whole Java hub offline

**Found by** a model acting as a tester.

**Symptom.** The first device threw from `getBatteryId`. No connection sent a CONNECT, and the failure listener heard only that the gateway had refused.

**Cause.** `GatewayConnection.startSession` took the MQTT client id from that device, unguarded, inside a Netty listener.

**Fix.** The client id is the first valid battery id, or empty. The hub's own name was rejected, because a hub may have several connections, which would evict each other.

**Test.** `BatteryClientTest.connectsAHubWhoseFirstDeviceGivesNoId`.
