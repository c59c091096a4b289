# The window probes ended the network loop of a libmosquitto hub

**Found by** a model that tested [the window extension](bug-withheld-messages-block-paho-hub.md), which caused it.

**Symptom.** A link failed during a round of 20 probes. On the next connection `mosquitto_loop_forever` returned a protocol error, and the hub never reported again.

**Cause.** libmosquitto answers a probe as Paho does. It appears to count an unfinished one against its Receive Maximum on later connections too.

**Fix.** A client that sets Receive Maximum gets no window probe. libmosquitto sets it by default, and Paho does not. One probe at a time would only
have needed 20 failures instead of one.

**Cost.** A Paho hub that sets Receive Maximum is again blocked by 20 withheld messages, and reports at each DISCONNECT after 30 s.

**Tests.** `HubResendTest.sendsNoProbeToASubscriberThatSetsReceiveMaximum`.
