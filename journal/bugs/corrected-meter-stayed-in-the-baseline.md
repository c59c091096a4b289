# A corrected meter stayed in the baseline

- **Found by:** the model that wrote meter corrections, which listed it as a limit.
- **Symptom:** a home exported 4 kW and ignored its setpoint, and its meter showed half. After the correction it was paid for 2 kW, because the baseline kept the faulty value.
- **Cause:** nothing revised a measurement.
- **Fix:** settlers [compute it again](../revised-measurements.md) from the corrected readings.
- **Tests:** `MeasurementRevisionTest.followsAMeterCorrectionAndItsUndo`, and `RevisedBaselineTest` on real processes.
