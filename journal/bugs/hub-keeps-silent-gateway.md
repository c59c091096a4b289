# A Java hub with one address never left a silent gateway

**Found by** a model acting as a tester, which paused the gateway behind a load balancer while the hub had no attached battery.

**Symptom.** No new connection in 90 s.

**Cause.** A failover needs another address, and the response timeout ran only while a message was unacknowledged. Such a hub sends none.

**Fix.** The timeout also runs while a PINGREQ or an `attach` has no answer.

**Test.** `BatteryClientTest.hubWithOneAddressAndNoAttachedBatteryLeavesASilentGateway`.
