# A large CONNECT was refused as malformed

**Found by** a model that tested readings.

**Symptom.** A will of 10,000 bytes got CONNACK 0x81. The tester also saw an Authentication Method, and a SUBSCRIBE without filters,
accepted against MQTT 5.

**Cause.** Netty's decoder had its default limit of 8,092 bytes, and checks neither of the others.

**Fix.** Only the gateway's own limit of 256 KiB applies, and the other two are refused. It has no cost.

**Tests.** `MqttConformanceTest.acceptsAConnectWithALargeWill` and the two tests after it.
