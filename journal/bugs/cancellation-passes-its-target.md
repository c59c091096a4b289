# A cancellation with another predecessor does not wait for its target

- **Found by:** a model that read the code.
- **Symptom:** A cancellation whose `after` names another request is refused `unknown_instruction` if its target arrives a moment later. The target is then refused `out_of_order`.
- **Cause:** Only the default of `after` makes it wait.
- **Fix:** None yet. `051232b3` made the target a predecessor, and was undone: two cancellations of each other then waited for 3 s, and simulation seeds 21, 29 and 48 failed `LATENCY`. A wait for a held target must not form a cycle.
- **Tests:** `StopOrderTest.cancellationWaitsForItsTargetBesideAnotherPredecessor`, which is expected to fail.
