# After an outage of the settlers, an invoice precedes a revised baseline

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** the settlers were paused over a meter correction's approval and two seals. Once they resumed, `invoice` gave 2,779 pence until the next seal, and then the right 2 pence.
- **Cause:** `ApprovedCorrections` counts seals. The leader seals without the settlers, so their revision can fall into a later one. Late readings of measured seconds are not awaited at all.
- **Fix:** none was tried, for lack of time. A listing could have a period as pending until a seal follows the pass of `MeasurementTask` that checked it.
- **Test:** `MeasurementRevisionTest.hasTheRevisedBaselineTwoSealsAfterACorrection` is expected to fail. It checks the premise of `invoice`, and does not run that command.
