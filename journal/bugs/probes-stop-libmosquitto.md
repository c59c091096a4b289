# The window probes ended the network loop of a libmosquitto hub

**Found by** a model that tested [the window extension](withheld-messages-block-paho-hub.md), which caused it.

**Symptom.** A link failed during a round of 20 probes. On the next connection `mosquitto_loop_forever` returned a protocol error, and the hub never reported again.

**Cause.** libmosquitto answers a probe as Paho does. It appears to count an unfinished one against its Receive Maximum on later connections too.

**Fix.** The window extension was undone. Omitting it only for clients that set Receive Maximum, as libmosquitto does, would have kept a breach of MQTT-3.8.4-8.

**Cost.** A Paho hub is again blocked by 20 withheld messages, and reports at each DISCONNECT after 30 s.

**Test.** `HubResendTest.keepsAHubWhoseLibraryIsBlockedByResendsForASlotThatItNeverAttaches` checks that a subscriber gets no probe.
