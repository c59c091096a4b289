# A cease that passed a request refused its own client's later ones

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** An instruction was refused `out_of_order` although its `sequence` was above that of the cease, with the same `issued_at`.
- **Cause:** A cease that passes a request closes its issue time in its regions, and the state did not hold whose cease that was.
- **Fix:** `IssueOrder` keeps the passing cease's client and sequence for each region, in the snapshot too. A higher sequence of that client follows the cease.
- **Tests:** `StopOrderTest.acceptsAHigherSequenceAfterACeaseThatPassedARequest`.
