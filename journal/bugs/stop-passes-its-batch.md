# A cancellation passed its own batch, and its target then ran

- **Found by** a model that checked the history of requests under faults.
- **Symptom.** The batch `[X, cancel X]` was sent just before a low disk was freed. The cancellation was refused `unknown_instruction`, and X was accepted after it.
- **Cause.** A stop waits only 100 ms for a missing element of its batch, which it took for refused. That element can also be waiting for admission in its api node,
  or be dropped by the leader and resent.
- **Fix.** The leader journals each element that a stop passes, as an overtake whose two ids are equal. That instruction is then refused `out_of_order`, also by a new leader.
- **Rejected.** Refusing the element in its api node covers neither one that was sent nor a copy at another node. Making the stop wait would hold it for 3 s on a full disk.
- **Cost.** The element's refusal is journaled after the stop. If it was refused `overloaded`, a repetition with the same `issued_at` is now refused too.
- **No bug.** So is a repetition with a new `issued_at` up to 1 s after the stop's entry. The leader has only the element's id, and the original may have been issued that far ahead.
  Accepting it could run a cancelled instruction; `refusesAPassedElementThatMayHaveBeenIssuedAheadOfJournalTime` shows that case.
- **Not changed.** Outside a batch, a cancellation waits for its target for `after_timeout_ms`, and its refusal says that it cancelled nothing.
- **Test.** `SubmissionOrderTest.refusesAnElementThatAStopOfItsBatchHasPassed`.
