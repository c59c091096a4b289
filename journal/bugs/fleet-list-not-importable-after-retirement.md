# The fleet list could not be imported after a retirement

**Found by.** A model that tested the imports.

**Symptom.** Until the next period, `fleet list --where retired=false` had the battery, and the import of that list was refused because it "is retired".

**Cause.** The list showed the present state, and the import checked the planned one.

**Fix.** An equal row is skipped while its battery is still enrolled. Afterwards it is refused, so that nobody takes a reused id for enrolled.

**Cost.** None.

**Test.** `EnrolmentChangeTest.importSkipsAnEqualRowUntilItsBatterysRetirementTakesEffect`.
