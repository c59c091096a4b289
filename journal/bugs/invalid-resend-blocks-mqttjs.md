# One invalid reading took an MQTT.js client offline at its next reconnection

- **Found by** a model that tested stock MQTT libraries.
- **Symptom.** A hub without Request Problem Information sent `"energy_j": 12.5`. After its next reconnection it never subscribed or reported again.
- **Cause.** MQTT.js sends nothing until each resend is answered. The gateway recognised that only for PUBACK 0x87, and only for a hub.
- **Fix.** A hub or battery that has not subscribed and is recognised as MQTT.js gets PUBACK 0x90 or 0x99 too. With its own client id, it is probed first, which takes up to 10 s.
- **Cost.** Any other unsubscribed client whose only unanswered message is an invalid one gets the probe, once a connection.
- **Tests.** `HiddenReasonCodeTest.answersAnInvalidResendOfMqttJs` and `answersAnInvalidResendOnlyIfTheProbeFindsMqttJs`.
