# Withheld messages blocked a Paho hub

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** With 20 unacknowledged messages for a slot that it never attached again, a hub reported only at a forced reconnection every 30 s.
With 4,352 it did not report at all.

**Cause.** The gateway cannot tell whose the readings are, and Paho deletes a message at any PUBACK, so they stay unanswered. They filled Paho's
window. On each new connection Paho resends its whole queue in order, so enough of them exceeded a limit before any later message.

**Failed attempt.** Paho decrements its count of messages in flight when it completes an incoming QoS 2 message, such as the
[library probe](withheld-resend-blocked-mqttjs-hub.md). So a silent hub got one probe for each withheld PUBACK. With Paho 1.6, live readings were
prompt after 5 s behind 25 withheld messages, and after 29 s behind 9,000. It was undone: it relied on a defect of Paho, broke MQTT-3.8.4-8 (a QoS above the
subscription's), [stopped libmosquitto](probes-stop-libmosquitto.md), and removed the reconnection that
[makes Paho resend](dropped-withheld-readings-never-resent.md). A hub with a full window therefore still reports only at each reconnection.

**Fix for 4,352.** A connection that exceeds a limit with 256 or more withheld PUBACKs leaves their packet ids in `WithheldResends`. The hub's next connection to
that gateway ignores those resends, and does not charge them to the input rate. It ends within 10 minutes, so that they are tried again. The only
unanswered message of a connection is never skipped, because MQTT.js waits for its answer.

| Rejected option | Why |
|---|---|
| Credit the slot's remembered battery | The table [may be stale](resumed-slots-credited-another-battery.md). |
| Hold up to 65,535 resends | The input rate ends the connection sooner: at about 1,200 messages of 5 KB. |
| Slow the input instead | An `attach` behind the queue would arrive after the held readings had filled the gateway. |

**Cost.** After a connection that ignores resends, the next one exceeds the limit again. The withheld readings count only once the hub attaches their slot.

**Tests.** In `HubResendTest`: `takesAMessageBehindAnyNumberOfHeldResends`, `triesSkippedResendsAgainOnALaterConnection` and
`skipsNoResendOfALibraryThatWaitsForEachAnswer`. `keepsAHubWhoseLibraryIsBlockedByResendsForASlotThatItNeverAttaches` is expected to fail.
