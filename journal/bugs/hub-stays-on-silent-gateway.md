# A hub stayed for good on a gateway that stopped before its first `attached`

**Found by.** A model that tested the device clients.

**Symptom.** 90 s after its gateway was paused, a hub on `BatteryClient` had sent nothing, and none of its 356 readings was acknowledged. Another gateway was healthy.

**Cause.** Every timeout of an established session needed an unacknowledged QoS 1 message, and a hub without an attached slot sends none. Neither does a battery whose meter gives no readings.

**Fix.** An unanswered `attach` counts as an awaited answer, so a PINGREQ follows 3.25 s of silence. With nothing awaited it follows 10 s. The hub now moves in 4.5 s. The protocol's advice to firmware says the same.

**Cost.** A connection without readings sends a PINGREQ every 10 s. Three tests whose gateway was silent for minutes now answer those.

**Test.** `BatteryClientTest.leavesAGatewayThatStopsBeforeItAnswersAnAttachment` and `leavesASilentGatewayOnlyWithoutAPingResponseWhileNothingIsUnacknowledged`.
