# Paho's keep alive ended each connection before its queued `attach` arrived

- **Found by** a model that tested stock MQTT libraries. It was a gap in [the fix for long queues](held-resends-blocked-long-paho-queue.md).
- **Symptom.** A hub returned from an outage of 4 hours over 1 Mbit/s. Every connection ended after 40 s, and none of 144,000 readings was acknowledged.
- **Cause.** The gateway ignored the queue after message 4,352 in silence. Paho then sent a PINGREQ, which waited behind the queue, and closed the socket when it had no answer.
- **Fix.** Without Request Problem Information, an ignored message gets a PINGRESP, at most every 2 s. This covers skipped resends too.
- **Failed attempt.** A `time` record in its place passed the unit test, but not on real processes. Once the queue is in the socket's buffer, Paho pings because it has
  written nothing, and then only a PINGRESP keeps it connected.
- **Cost.** A PINGRESP may precede its PINGREQ. MQTT describes it only as an answer, but does not forbid this.
- **Test.** `HubResendTest.sendsPingResponsesWhileItIgnoresAQueue`.
