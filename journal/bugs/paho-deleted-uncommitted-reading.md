# A Paho hub deleted an uncommitted reading

**Found by** a model that reproduced the doubts in this journal on a real cluster.

**Symptom.** A Paho 1.6 hub resent one message and subscribed 7 s later. It got PUBACK 0x87, took that for a success, and the statements
counted 0 of 3,000 J.

**Cause.** The gateway took any hub that was silent after one message for MQTT.js, which reads reason codes.

**Fix.** The root is shared with several other bugs: a client that hides reason codes deletes a message at any PUBACK, and resends it after
any DISCONNECT. There is a third answer. The gateway withholds the PUBACK, sends an `error` record, keeps the connection, and goes on
holding the readings. `MessageResponder` makes that choice for every cause.

MQTT.js does nothing until its resend is answered, so it needs an answer. It gets 0x87 if it sets Request Problem Information or has its
default client id. Any other client id is [probed](withheld-resend-blocked-mqttjs-hub.md).

| Rejected option | Why |
|---|---|
| Always disconnect | An MQTT.js hub never attaches again. |
| Recognise MQTT.js by Clean Start, or by its answer to a PUBREL | Paho can set Clean Start too, and both answer with a plain PUBCOMP. |
| Journal each hub's slots | A new entry type that hubs could write at will, and a commit before each attachment. |

**Failed attempt.** The first fix attached the batteries of the client's previous connection. It
[counted readings for other batteries](resumed-slots-credited-another-battery.md), and was removed.

**Cost.** A withheld message stays in the library's window.

**Tests.** `HubResendTest.holdsAResendUntilALateSubscriberAttachesItsSlots`, `HiddenReasonCodeTest`, and `MeteringSystemTest` with Paho and
three configurations of MQTT.js.
