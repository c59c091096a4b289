# A cancellation with another predecessor does not wait for its target

- **Found by:** a model that read the code.
- **Symptom:** A cancellation whose `after` names another request is refused `unknown_instruction` if its target arrives a moment later. The target is then refused `out_of_order`.
- **Cause:** Only the default of `after` makes it wait.
- **Fix:** The target is always awaited, but only until the cancellation's own timeout, unless `after` or its batch names it too. The first attempt (`051232b3`) waited for a held target as for any predecessor. Two cancellations of each other then waited for 3 s, and simulation seeds 21, 29 and 48 failed `LATENCY`.
- **Tests:** `StopOrderTest.cancellationWaitsForItsTargetBesideAnotherPredecessor`, and `cancellationsOfEachOtherWaitOnlyForTheirOwnTimeout`.
