# A request overtook the one before a resubmission

- **Found by** a model that fixed the order of batches. Its expected-to-fail test showed it.
- **Symptom.** In the chain A, B, C, where B resubmits a decided request, C was journaled before a delayed A. If the wait timed out, an A of
  equal issue time was accepted after C. In a batch, an old resubmission held a cease for its own 3 s.
- **Cause.** The leader took every resubmission of the last 5 s for the second api node's copy, and ignored its `after`. A resubmission has no new
  entry, so no overtake recorded what it had stopped waiting for.
- **Fix.** A resubmission is a late copy only if its id waited for the same predecessor before its decision (`PredecessorHistory`). Otherwise its
  successors wait, and inherit its undecided predecessors for their overtakes. A cease waits for a resubmission only for its own timeout.
- **Rejected.** Holding every resubmission would stall a pipeline for 3 s after each invalid request, whose successor's late copy still names it.
- **Cost.** A new leader has no such history, so a late copy can hold its successors for its timeout.
- **Remains.** If C reaches the leader before the resubmission does, it names a decided id, and nothing in it mentions A. A batch has no such gap.
  An A that was issued before C is then refused `out_of_order`, so only equal issue times are reordered. In the arrival order C, A, B, the leader has exactly
  the input of two unrelated requests when it decides A. It would have to delay every request that names a decided id by its whole timeout.
  `keepsAChainInOrderWhoseLastRequestArrivesBeforeAResubmission` is expected to fail.
- **Tests.** In `SubmissionOrderTest`: `keepsAChainInOrderAcrossARecentResubmissionBeforeItsHeadArrives`,
  `refusesThePredecessorOfAResubmissionAfterItsSuccessor` and `resubmissionInABatchDoesNotHoldACease`.
