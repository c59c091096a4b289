# Resent backlog locked a battery out

**Found by** a model that tested readings.

**Symptom.** After a gateway restart, Paho resent three backlog messages. It was disconnected 59 times in 60 s, and nothing more was
acknowledged.

**Cause.** The credit belonged to the old connection, so the resends exceeded the input limit, and the DISCONNECT preceded every PUBACK.
Paho also ignores Receive Maximum when it resends, with the same result above 256 messages.

**Fix.** The readings of a connection's first 256 resends are free. Beyond either limit, the gateway ignores further QoS 1 messages, answers
those that it took, and only then disconnects. Every connection therefore makes progress.

**Cost.** A client can send one window of readings without credit on each connection, and stays connected for up to 10 s after exceeding a
limit.

**Tests.** `InputLimitTest.acknowledgesAFullWindowOfResentBacklog` and `acknowledgesTheMessagesThatItTookBeforeItEnforcesALimit`.
