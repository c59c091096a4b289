# `dispatch send` waited 5 s for a paused api node

**Found by.** A model that tested the clients.

**Symptom.** With one api node paused, a cease took 6 s, and one with `--issued-at` expired.

**Cause.** `OperatorClient.connect` waited for every handshake or its timeout.

**Fix.** It returns 100 ms after the first connection opens, at the latest. Administrative commands still try the nodes in turn: two copies of a change could commit on either side of a later one.

**Cost.** None.

**Test.** `ApiConnectionTest.clientConnectsWithoutWaitingForASilentNode`.
