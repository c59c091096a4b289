# A withdrawal returned to `gb-balancing/2` without prices

**Found by.** A model that read the code. The test below reproduced it.

**Symptom.** Withdrawing a pending `pay-as-instructed` ruleset was accepted although a region had no prices, so that region would
refuse every instruction.

**Cause.** `RulesetPlanner` checked prices only for a publication.

**Fix.** It checks the ruleset that the period has after either change.

**Cost.** None.

**Test.** `MarketInputTest.aWithdrawalCannotReturnToGbBalancingWithoutPrices`
