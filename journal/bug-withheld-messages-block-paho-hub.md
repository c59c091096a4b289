# Withheld messages blocked a Paho hub

**Found by** a model that tested the gateway with stock MQTT libraries.

**Symptom.** With 20 unacknowledged messages for a slot that it never attached again, a hub reported only at a forced reconnection every 30 s.
With 4,352 it did not report at all.

**Cause.** The gateway cannot tell whose the readings are, and Paho deletes a message at any PUBACK, so they stay unanswered. They filled Paho's
window. On each new connection Paho resends its whole queue in order, so enough of them exceeded a limit before any later message.

**Fix.** Paho decrements its count of messages in flight when it completes an incoming QoS 2 message. The [library probe](bug-withheld-resend-blocked-mqttjs-hub.md)
is such a message. Once a subscribed hub with withheld PUBACKs has been silent for 5 s, it gets one probe for each, up to 256 at a time.

A connection that exceeds a limit with 256 or more withheld PUBACKs leaves their packet ids in `WithheldResends`. The hub's next connection to
that gateway ignores those resends, and does not charge them to the input rate. It ends after 10 minutes, so that they are tried again. The only
unanswered message of a connection is never skipped, because MQTT.js waits for its answer.

| Paho 1.6 on real processes | Live readings are prompt after | Connections | Withheld messages deleted |
|---|---|---|---|
| 25 withheld messages | 5 s | 1 | 0 |
| 9,000 | 29 s | 3 | 0 |

| Rejected option | Why |
|---|---|
| Credit the slot's remembered battery | The table [may be stale](bug-resumed-slots-credited-another-battery.md). |
| Hold up to 65,535 resends | The input rate ends the connection sooner: at about 1,200 messages of 5 KB. |
| One probe at a time | At a round trip of 100 ms, 4,352 take longer than the 10 minutes of their connection. |
| Slow the input instead | An `attach` behind the queue would arrive after the held readings had filled the gateway. |

**Cost.** The extension relies on a defect of Paho's accounting, and the probe's QoS exceeds that of the subscription. Another library gets a few
empty replies ([libmosquitto none](bug-probes-stop-libmosquitto.md)), and the DISCONNECT after 30 s as before. A hub with
skipped resends reconnects every 10 minutes. The withheld readings count only once the hub attaches their slot.

**Tests.** In `HubResendTest`: `extendsThePahoWindowOnceForEachWithheldMessage`, `takesAMessageBehindAnyNumberOfHeldResends`,
`triesSkippedResendsAgainOnALaterConnection` and `skipsNoResendOfALibraryThatWaitsForEachAnswer`. The first two replace expected failures whose
client neither answered a probe nor reconnected, as Paho does. `MeteringSystemTest` has the first case with Paho itself.
