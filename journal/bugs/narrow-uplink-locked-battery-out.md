# A backlog on a narrow uplink locked a battery out

**Found by** a model that tested the clients.

**Symptom.** With 1,200 backlog readings, the Java client at 32 kbit/s and the example battery at 100 kbit/s reconnected without end.

**Cause.** A credit is one message. It took longer than the response timeout, and every connection got the same credit. The example also
never doubled its timeout.

**Fix.** After a credit times out, the gateway gives that identity a sixteenth, also on later connections, and doubles it while it is used
promptly. This serves released firmware too. Starting every client small was rejected, because it adds round trips to every reconnect storm.

**Cost.** A narrow link can still lose one connection at each gateway that it tries. A client that is late once needs four credits to regain
the full size.

**Test.** `InputLimitTest.reducesTheCreditOfAClientWhoseLinkIsTooNarrowForIt`.
