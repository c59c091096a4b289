# A chain was reordered across a request with a later issue time

- **Found by** a model that read the ordering code. A test in the simulated cluster confirmed it.
- **Symptom.** In the chain A, B, C, only B was issued a millisecond later, for another region. B stopped waiting for A, and A was accepted after C.
- **Cause.** A request inherited its predecessor's overtakes only at an equal issue time.
- **Fix.** It also inherits them from a predecessor that was issued later.
- **Not changed.** If B was issued before both A and C, they are still reordered. Inheriting at every issue time would extend the refusals of unrelated
  instructions from one issue time to 5 s after each lost request. `keepsAChainInOrderAcrossARequestThatWasIssuedEarlier` is expected to fail.
- **Test.** `SubmissionOrderTest.keepsAChainInOrderAcrossARequestThatWasIssuedLater`.
