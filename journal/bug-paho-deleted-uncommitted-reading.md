# A Paho hub deleted an uncommitted reading

**Found by** a model that reproduced the doubts in this journal on a real cluster.

**Symptom.** A Paho 1.6 hub resent one message and subscribed 7 s later. It got PUBACK 0x87, took that for a success, and the statements
counted 0 of 3,000 J.

**Cause.** The gateway took any hub that was silent after one message for MQTT.js, which reads reason codes.

**Fix.** The root is shared with several other bugs: a client that hides reason codes deletes a message at any PUBACK, and resends it after
any DISCONNECT. There is a third answer. The gateway withholds the PUBACK, sends an `error` record, keeps the connection, and goes on
holding the readings. `MessageResponder` makes that choice for every cause.

MQTT.js does nothing until its resend is answered, so it needs an answer. It gets 0x87 if it sets Request Problem Information or has its
default client id. For any other client id, the gateway attaches the batteries of that client's previous connection after 5 s, and commits
the message.

| Rejected option | Why |
|---|---|
| Always disconnect | An MQTT.js hub never attaches again. |
| Recognise MQTT.js by Clean Start, or by its answer to a PUBREL | Paho can set Clean Start too, and both answer with a plain PUBCOMP. |
| Journal each hub's slots | A new entry type that hubs could write at will, and a commit before each attachment. |

**Cost.** An MQTT.js hub with its own client id and without Request Problem Information stays blocked if every gateway has restarted, or if
its resend names a battery that has left it. It keeps its readings, and a DISCONNECT names the property to set. Resuming slots trusts the
newest table that a reachable gateway has. That is the wrong one if the hub renumbered on a gateway that died at once, or that reached no
other gateway.

**Tests.** `HubResendTest.holdsAResendUntilALateSubscriberAttachesItsSlots`, `HiddenReasonCodeTest`, and `MeteringSystemTest` with Paho and
three configurations of MQTT.js.
