# A node that is cut off cannot know what it has missed

Two bugs had this cause. Both were found by reading, by a model that had not written the code.

## An api node served a revoked certificate without a time limit

- **Cause:** it knew that it had once loaded the revocations, but not when. The leader sent no empty page.
- **Fix:** an api node asks for a confirmation once a second, and serves no data from 60 s after the last. The console's health view remains, since it
  shows the lost quorum. Gateways do not ask: 168 of them would add as many messages a second to the leader's thread, and a cut-off gateway sheds its connections.
- **Cost:** statements cannot be downloaded during a longer loss of the dispatch quorum. That already held after a restart.
- **Test:** `AdministrationTest.expiresTheRevocationsOfAnApiNodeOnlyWhileItIsCutOff`.

## Machines from before a restore acknowledged instructions

- **Cause:** a majority of old machines that reaches no restored replica is indistinguishable, to itself, from a healthy cluster.
- **Fix:** each answer names its epoch, and a client treats an earlier epoch's answer as a failed attempt that may have had an effect.
- **Remains:** a client that has never reached the restored cluster has no more information than the old machines. That is a documented limit, and the
  expected-to-fail test, which asked a node to know of a restore without any message, is deleted.
- **Tests:** `ApiConnectionTest.answerFromBeforeARestoreIsAFailureThatMayHaveHadAnEffect` and `ApiClientTest.passesOverANodeFromBeforeARestore`.
