# A battery that changed gateway was taken for a clone

- **Found by** a model that tested stock MQTT libraries.
- **Symptom.** An MQTT.js battery lost 7 PUBACKs and changed gateway. It was in `identity_conflict` for 58 s, and so not dispatched.
- **Cause.** The detector assumed that the duplicates of a change of gateway arrive within two seconds. MQTT.js resends one message at a time.
- **Fix.** A resend, or a reading that the gateway has held, is no evidence of a second device. A resend's PUBACK no longer waits to share a write.
- **Test.** `BatteryHealthTest.slowResendsAfterAChangeOfGatewayAreNoConflict`.
