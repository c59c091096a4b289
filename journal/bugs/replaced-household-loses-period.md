# A replaced household lost the present period's pay

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one import emptied a battery's `household_id`, and another named the next owner in the same period. The next owner got that whole period.
- **Cause:** a battery without a household gets one from the present period, and the leader knew only the latest id. That was already empty, although its removal applied from the next period.
- **Fix:** `HouseholdTable` stores the period from which a removal applies.
- **Tests:** `FleetImportChangeTest.leavesThePresentPeriodToAHouseholdThatIsRemovedAndThenReplaced`.
