# A cease is accepted after its cancellation

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** A cancellation passed its target, a cease. The cancellation was refused `unknown_instruction`, and the cease was accepted later, although the manual said that a passed instruction is refused.
- **Cause:** The manual was wrong. A cease ends spans when it is accepted, and a cancellation revives none. In their own order, the two therefore leave the region stopped. Refusing the late cease would leave the old instruction running, which is another result than the client's order has, and the unsafe one.
- **Fix:** The manual says so. A model that reviewed this argument found its gap: the late cease also ended an instruction that followed the cancellation in the same second. It is now out of order in a region that accepted such an instruction after the cancellation.
- **Tests:** `StopOrderTest.cancelledCeaseEndsTheInstructionInEitherOrderOfArrival` replaces the expected failure. `passedCeaseDoesNotEndTheInstructionThatFollowsItsCancellation` has the gap.
