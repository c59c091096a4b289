# Paho's keep alive ended each connection before its queued `attach` arrived

- **Found by** a model that tested stock MQTT libraries. It was a gap in [the fix for long queues](bug-held-resends-blocked-long-paho-queue.md).
- **Symptom.** A hub returned from an outage of 4 hours over 1 Mbit/s. Every connection ended after 40 s, and none of 144,000 readings was acknowledged.
- **Cause.** The gateway ignored the queue after message 4,352 in silence. Paho then sent a PINGREQ, which waited behind the queue, and closed the socket when it had no answer.
- **Fix.** An ignored message makes the gateway send a `time` record, at most once in 1.25 s. Paho sends no PINGREQ while it has input. This covers skipped resends too.
  An unsolicited PINGRESP would also reach a client without a subscription, but MQTT defines it only as an answer.
- **Test.** `HubResendTest.sendsTheTimeWhileItIgnoresAQueue`.
