# After an outage, an MQTT.js device stayed offline for two thirds as long again

**Found by** a model acting as a tester, whose firmware kept publishing during a link outage of 60 s.

**Symptom.** The batteries were available 36 to 40 s after the link's return, after three DISCONNECTs 0x9C.

**Cause.** MQTT.js sends its queue one message for each PUBACK, and subscribes only afterwards. Each report waited for the next live upload, so two were answered in a second.
The queued statuses also counted towards the timeout for a publisher without a subscriber.

**Fix.** A report that is 3 s old, from a device without a subscriber, is uploaded on the backlog's schedule of 50 ms, and restarts that timeout. The DUP flag cannot identify such a report, because a queued one was never sent.

**Remains.** The queue drains at about 20 messages a second, since each needs a commit. Firmware should keep offline readings as backlog.

**Tests.** `QueuedReportTest`.
