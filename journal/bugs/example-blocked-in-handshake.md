# A paused gateway blocked the example battery for a minute

**Found by** a model that tested the clients.

**Symptom.** The example reached its second gateway after 62 s.

**Cause.** Paho's handshake timeout is the keep-alive, by default 60 s.

**Fix.** The example passes its response timeout, which now doubles from 6 to 24 s as the protocol says. It also no longer takes a time
record or a probe for a response. It has no cost.

**Test.** `ExampleHandshakeTest`.
