# A cancellation with another predecessor did not wait for its target

- **Found by:** a model that read the code.
- **Symptom:** A cancellation whose `after` named another request was refused `unknown_instruction` if its target arrived a moment later.
- **Cause:** Only the default of `after` made it wait. Four other places each added the target to the predecessors themselves.
- **Fix:** `Submit.collectPredecessorIds` includes the target, and those special cases are deleted.
- **Tests:** `StopOrderTest.cancellationWaitsForItsTargetBesideAnotherPredecessor`.
