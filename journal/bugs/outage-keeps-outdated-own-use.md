# Homes whose use changed during an outage were paid for that change

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Five of ten homes lost their link and went from 100 to 300 kW before an instruction. The baseline stayed at 1 MW for a true 2 MW after their readings arrived, so doing nothing earned 278 pence in each period of 10 s. `audit` raised `baseline`.
- **Cause:** the leader measures silent batteries at their stored own use, and nothing revised a measurement.
- **Fix:** settlers [compute it again](../revised-measurements.md) from the late readings. In the tester's scenario, revision 0 still has 278 pence, revision 1 has 2 MW and 0 pence, and `audit` exits 0.
- **Tests:** `MeasurementRevisionTest.paysAgainstTheLateReadingsOfTheMeasuredSeconds`, `AuditAlarmTest.judgesTheRevisionOfAMeasurementInItsPlace`, and the `revised-` vectors.
