# A chain was still reordered across resubmissions

[Sequences](../request-order.md) have since replaced this mechanism and its tests, and closed the cases that it left open.

- **Found by** a model that tested [the earlier fix](request-overtakes-through-resubmission.md) on real processes.
- **Symptom.** B1 and B2 resubmit decided requests, and A and C have the same issue time. All arrived within 50 ms, and A was accepted after C.

| Chain | Arrival | Cause | Fix |
|---|---|---|---|
| A, B1, B2, C | B2, B1, C, A | B2 copied B1's undecided predecessors only at its own arrival. | B1 passes them to the resubmissions that follow it, so C journals an overtake of A. |
| Z, A, B1, C | A, C, Z, B1 | A looked for a resubmission window only at its arrival, and Z released it inside C's. | A looks again when its last predecessor is released. |

- **Rejected without trying.** An unlimited second look would let a steady stream of windows delay each request of a held chain by 100 ms in turn. So a request does not look again
  once it or a predecessor has waited for a window or timed out. Such an A can still be accepted after C.
- **Cost.** A held request can wait for up to 100 ms more, if an unrelated one has its identity, issue time and region.
- **Tests.** In `SubmissionOrderTest`: `keepsAChainInOrderWhoseResubmissionsArriveFirstAndInReverse` and `heldRequestWaitsForAResubmissionWindowThatOpenedAfterItsArrival`.
  The two tests after them bound the cost.
