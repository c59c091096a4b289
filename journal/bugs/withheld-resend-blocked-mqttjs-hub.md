# A withheld resend blocked an MQTT.js hub

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** After one battery moved, or every gateway restarted, an MQTT.js hub with its own client id never subscribed again. 0 of
35,000 J counted. No release had this bug.

**Cause.** MQTT.js waits for the PUBACK of each resend. The gateway withheld it, because a Paho hub that subscribes late sends the same bytes
and would delete the readings.

**Fix.** `LibraryProbe` sends such a hub a PINGREQ and a PUBREL. Paho answers both in order. A PUBCOMP without a PINGRESP therefore excludes
Paho, and only that client gets PUBACK 0x87. A longer timeout and Clean Start were rejected, because Paho can match both.

**Cost.** MQTT defines no PINGREQ from a server, so a strict library may disconnect; it was [replaced](gateway-sent-pingreq.md). The probe relies on the behaviour
of two libraries, and was run only against Paho 1.6 and MQTT.js 5.18.

**Tests.** `HiddenReasonCodeTest`, and `MeteringSystemTest.mqttJsHubResendsAcrossALostLink`.
