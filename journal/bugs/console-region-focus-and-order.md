# The focus moved to another region, and a sorted table said "worst first"

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** When rows changed places, Enter selected another region.

**Cause.** The focus was kept by position, and the label was fixed.

**Fix.** The focus follows the region, and sorting hides the label.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.keepsTheFocusOnARegionThatChangesItsRow` and `claimsWorstFirstOnlyUntilAColumnIsSorted`.
