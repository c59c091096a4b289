# A Paho hub with a long queue on a slow link never attached again

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** A hub returned from an outage of 3 hours with 10,800 messages, at 1 Mbit/s. Every connection ended with "Receive maximum exceeded", and
no reading was acknowledged.

**Cause.** Paho sends `attach` behind its queue. After message 4,352 the gateway waited 10 s and ended the connection, before the `attach` had arrived.

**Fix.** While a hub without a session has resends that wait, each ignored message starts the 10 s again, up to 65,535 times.

**Cost.** Each connection carries the whole remaining queue, and takes 4,352 messages of it.

**Test.** `HubResendTest.waitsForAnAttachmentBehindAQueueThatArrivesSlowly`.
