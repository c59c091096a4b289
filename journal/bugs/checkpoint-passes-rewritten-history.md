# Both verifiers passed a rewritten history against a stored checkpoint

**Found by.** A model that tested the verifiers against a cluster that it had rolled back.

**Symptom.** With a consistency proof only in a bundle from before the fork, both verifiers called the checkpoint consistent,
although a later period had 0 pence in place of 40.

**Cause.** One connected bundle sufficed for the whole run. A proof from an early bundle says nothing about later ones, and a
sampled bundle may share no seal with it.

**Fix.** In each chain of consecutive seals, the nearest bundle on each side of the checkpoint must cover it or have a proof. The
Java verifier now also chains a bundle's predecessor seal, as the Python one did. A proof whose first line shows that it is for
another checkpoint is ignored, where it used to be reported as a fork. A proof does not name the larger size, so one for another
newer checkpoint still fails, and the message now names that cause.

**Cost.** Bundles that were exported without `--checkpoint` and are not chained to it must be exported with it.

**Test.** `SpanAuditTest.rejectsBundlesAfterTheLastOneThatHasAProof`,
`rejectsASampledBundleThatNothingConnectsWithAnOlderCheckpoint` and `ignoresAProofForAnotherCheckpoint`
