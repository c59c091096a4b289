# A chain was reordered across a request with a later issue time

[Sequences](../request-order.md) have since replaced this mechanism and its tests, and closed the cases that it left open.

- **Found by** a model that read the ordering code. A test in the simulated cluster confirmed it.
- **Symptom.** In the chain A, B, C, only B was issued a millisecond later, for another region. B stopped waiting for A, and A was accepted after C.
- **Cause.** A request inherited its predecessor's overtakes only at an equal issue time.
- **Fix.** It also inherits them from a predecessor that was issued later.
- **Not changed then.** If B was issued before both A and C, they were still reordered. Inheriting at every issue time would extend the refusals of unrelated
  instructions from one issue time to 5 s after each lost request.
- **Test.** `SubmissionOrderTest.keepsAChainInOrderAcrossARequestThatWasIssuedLater`.

## If B was issued before A and C (partly fixed)

- **Fix.** When A arrives, the leader looks up the decided requests that follow it (`SuccessorHistory`). If one was issued earlier, it journals the overtakes of those with A's issue time,
  and A is refused `out_of_order` in their regions. A chain whose issue times never decrease is unaffected.
- **Rejected without trying.** Inheriting at every issue time would also cover what remains. To be complete it needs overtakes for 11 s instead of 5 s, and one more entry for
  every instruction of a pipeline in the 6 s after each timeout. Each decision of an equal issue time reads that whole chain, which is what
  [stalled ceases](stale-overtakes-stall-ceases.md) before. Refusing A wherever its issue time was accepted needs no history, but refuses an overloaded batch that is sent again with a new issue time.
- **Cost.** A model that tested this fix found that a corrected retry of A is refused too, if its new issue time equals that of C. The leader sees the same requests in both cases,
  and an explicit refusal is safer than a wrong order, so the fix stays.
- **Remains.** The leader has no such history after a change of leader. And if a further request between A and B is missing too, nothing that has arrived names A.
- **Tests.** `keepsAChainInOrderAcrossARequestThatWasIssuedEarlier` and `acceptsAnOvertakenRequestWhoseSuccessorsWereIssuedEarlierOrForOtherRegions`.
  `keepsAChainInOrderWhoseFirstTwoRequestsAreMissingBeforeOneThatWasIssuedEarlier` is expected to fail.
