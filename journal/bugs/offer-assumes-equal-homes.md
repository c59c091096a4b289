# An offer assumed that all homes use the same

- **Found by:** a model acting as a tester.
- **Symptom:** ten batteries, half with homes of 2,900 W, were booked to their whole offer 45 s ahead, and delivered 87%.
- **Cause:** the projection shared the measured baseline pro rata to power limits, so no battery emptied before the others.
- **Fix:** rows have [their own homes' use](../unequal-homes.md).
- **Tests:** `HomeBaselineTest.offersNoPowerOfBatteriesThatUnequalHomesEmptyFirst`, `ReferenceFleetTest`.
