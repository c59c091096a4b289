# A Paho hub never resent the withheld readings that its gateway had dropped

**Found by** a model that tested [the window extension](withheld-messages-block-paho-hub.md), which caused it.

**Symptom.** Four hubs of 150 batteries returned from an outage of 20 minutes over slow links. 183,300 of 720,000 valid readings were never acknowledged.

**Cause.** Their `attach` was behind their queues, so the gateway withheld the messages, and dropped those beyond its limit of held readings. Only a new
connection makes Paho resend. A full window used to cause one, and the extension removed that. Fewer than 20 dropped messages had never caused one.

**Fix.** The extension was undone. The gateway also records the slots of the dropped readings. It ends the connection 10 s after all of them are attached, so that the readings that it
still holds commit first, and otherwise after 10 minutes. An immediate DISCONNECT would precede the `attach` on every connection.

**Cost.** One reconnection for each 524,288 readings that a gateway has to hold.

**Tests.** `HubResendTest.endsAConnectionWhoseWithheldReadingsWereDropped`.
