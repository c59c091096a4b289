# Full or empty batteries stopped the control loop

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** With full batteries, the homes' load rose and a level of 8 kW gave 12.5 kW for a minute.

**Cause.** The remainder had become an import without capacity, and `SetpointFit` examined only that direction.

**Fix.** Setpoints against the remainder are a misfit, and so is a remainder that opposes homes which could be held.

**Test.** `OwnUseTest.holdsMoreHomesWhenNoBatteryCanOffsetThem`.
