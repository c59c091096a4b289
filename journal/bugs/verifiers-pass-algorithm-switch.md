# Both verifiers passed a switch of algorithm under a booking

**Found by.** The documents stated it as a limit. A model showed it by appending an entry to stopped replicas.

**Symptom.** A booking that was worth 28 pence was settled at 277 under another algorithm, and verified with its receipt.

**Cause.** Only the leader had the rule.

**Fix.** Both verifiers compare each span's ruleset at acceptance with the settled one. They list every change, and fail a switch
of algorithm. The released specification allows a switch between `/2` algorithms, and its random vectors draw them, so that fails
only with `--receipts`. A switch from or to `/3` fails with the bundle alone.

**Cost.** With `--receipts`, a period in which an earlier release erased a cancelled booking's payment now fails. Instructions
that were accepted under `/1` are not compared.

**Test.** `BookingAuditTest.aBundleAloneExposesASwitchFromTheDefaultAlgorithm` and the four tests after it
