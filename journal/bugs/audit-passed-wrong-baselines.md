# The audit passed five wrong baselines

- **Found by:** a model acting as a tester, on real clusters.
- **Symptom:** `audit` exited with 0 for baselines that omitted half of a region, kept batteries that had moved, were outdated, or belonged to an empty region.
- **Cause:** the check read only the timely readings of revision 0, of the batteries that the region had when it was measured. It did not limit a measurement's age.
- **Fix:** both verifiers compare with the batteries of the statement's period. They read the latest revisions unless 95% of the readings were timely and match, and they check the age.
  `audit` keeps the claims that later readings could change, and judges them again after a correction.
- **Tests:** `BaselineRuleTest.comparesWithTheLatestReadingsOfTheBatteriesThatTheRegionThenHas` and `findsAMeasurementOutdatedAfterTenMinutesWithoutAnInstruction`,
  `AuditAlarmTest.judgesAMeasurementAgainWhenItsReadingsArrive`.
