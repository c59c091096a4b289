# A request overtook the one before a resubmission

[Sequences](../request-order.md) have since replaced this mechanism and its tests, and closed the cases that it left open.

- **Found by** a model that fixed the order of batches. Its expected-to-fail test showed it.
- **Symptom.** In the chain A, B, C, where B resubmits a decided request, C was journaled before a delayed A. If the wait timed out, an A of
  equal issue time was accepted after C. In a batch, an old resubmission held a cease for its own 3 s.
- **Cause.** The leader took every resubmission of the last 5 s for the second api node's copy, and ignored its `after`. A resubmission has no new
  entry, so no overtake recorded what it had stopped waiting for.
- **Fix.** A resubmission is a late copy only if its id waited for the same predecessor before its decision (`PredecessorHistory`). Otherwise its
  successors wait, and inherit its undecided predecessors for their overtakes. A cease waits for a resubmission only for its own timeout.
- **Rejected.** Holding every resubmission would stall a pipeline for 3 s after each invalid request, whose successor's late copy still names it.
- **Cost.** A new leader has no such history, so a late copy can hold its successors for its timeout.
- **Tests.** In `SubmissionOrderTest`: `keepsAChainInOrderAcrossARecentResubmissionBeforeItsHeadArrives`,
  `refusesThePredecessorOfAResubmissionAfterItsSuccessor` and `resubmissionInABatchDoesNotHoldACease`.

## If C arrives before the resubmission

C then names a decided id, and nothing in it mentions A. An A that was issued before C is refused `out_of_order`, so only equal issue times were reordered.

| Order of arrival | Fix |
|---|---|
| C, B, A | B shows that C and its successors have overtaken A. The leader journals those overtakes then (`SuccessorHistory`), and A is refused. |
| C, A, B | C opens a window of 100 ms (`ResubmissionWindows`). A waits for its end, because it has C's identity, issue time and region, and does not follow C. By then B has made it the first case. |

- **Cost.** With issue times in whole seconds, an unrelated instruction of such a region can wait for up to 100 ms.
- **Remains.** A is still accepted after C if it arrives before B, and B arrives over 100 ms after C, or if the leader changes between C and B. Until B arrives, the leader has exactly the input of two
  unrelated requests, which `OperatorClient` sends in ordinary use with an `after_timeout_ms` of 3,000. Refusing A, or holding either for that long, would break their 500 ms.
  A batch has no such gap. `keepsAChainInOrderWhoseResubmissionArrivesLastAndLate` is expected to fail.
- **Tests.** `keepsAChainInOrderWhoseLastRequestArrivesBeforeAResubmission`, `refusesThePredecessorOfAResubmissionThatArrivesAfterItsSuccessors` and
  `keepsAChainInOrderThatArrivesInReverseAcrossTwoResubmissions`.
