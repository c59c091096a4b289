# The gateway sent a PINGREQ

**Found by** the model that [added it](withheld-resend-blocked-mqttjs-hub.md).

**Symptom.** A hub that waited for the answer to a resend got a PINGREQ and an unsolicited PUBREL. MQTT lets only a client send a PINGREQ.

**Cause.** The probe that tells MQTT.js from Paho relied on Paho answering it. An earlier note said that both libraries send a plain PUBCOMP.
A capture showed otherwise: MQTT.js 5.18 writes a reason code in its PUBREC and PUBCOMP, and Paho 1.6 does not.

**Fix.** The probe is one complete QoS 2 delivery of a reply without records. Section 4.5 of MQTT 5.0 lets a server publish to a client without
an explicit subscription. Only a client whose PUBREC has a reason code gets PUBACK 0x87.

**Cost.** The application may see one empty message. This is still a judgement from behaviour: a library that writes reason codes but hides
those that it receives would delete the message, if it also stays unsubscribed for 5 s.

**Tests.** `HiddenReasonCodeTest`, whose client fails at a PINGREQ, and `MeteringSystemTest` with both libraries.
