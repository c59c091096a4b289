# New ruleset parameters applied to an accepted booking

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** A `tolerance_bp` of 10,000, published under a booking, turned the -14 pence of a disconnected fleet into 28.

**Cause.** The leader compared only the names of the algorithms, and accepted a tolerance that waives every shortfall.

**Fix.** The leader refuses that tolerance, and any change of parameters under a booking that has not started. A running
instruction still takes new parameters at a period boundary, because a ruleset change must be able to land during continuous
dispatch, as in the `ruleset-change` workload.

**Cost.** A change of parameters waits for the last pending booking. A script that publishes a tolerance of 10,000 gets 422.

**Test.** `MarketInputTest.aBookingFixesTheParametersOfItsRuleset` and `refusesAToleranceThatPaysAnIdleFleet`
