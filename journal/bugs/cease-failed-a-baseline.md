# A cease made a true baseline a mismatch

**Symptom.** After `restore --accept-gaps`, `verify` and `audit` reported that a measured baseline was not the region's output without instructions.

**Cause.** A restore puts a cease in the place of a lost entry, and this one fell in the measured seconds. The verifiers took every span for an instruction, but a cease releases its batteries.

**Fix.** Both verifiers ignore a cease there. That hides nothing: an instruction that it ends in those seconds is still in force in them.

**Test.** `BaselineRuleTest.comparesAMeasuredBaselineWithTheReadings`.
