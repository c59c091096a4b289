# A final refusal of an instruction over a day ahead is accepted at its time

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** An instruction with an `issued_at` 25 hours ahead was refused finally. 25 hours later the same body was accepted, and ran. With 23 hours the refusal stood.
- **Cause:** `EventStore` expires a refusal 24 hours after its entry, and `InstructionProcessor` detects a forgotten id only by an old `issued_at` (read, not traced).
- **Fix:** Such a refusal stays until the feed has expired 24 hours beyond it, also in a full store, so a repetition then gets `outcome_unknown`. A request that is further ahead gets no entry, and is refused `invalid`, which is not final. At first its successors took it for decided, which a model that tested the fix found.
- **Tests:** `EventStoreTest.fullStoreKeepsAFutureRefusalUntilItsIssueTimeHasExpired` and `StopOrderTest.requestFromOverADayAheadGetsNoFinalRefusal`. The cluster script's first step, a final refusal 25 hours ahead, is now impossible.
