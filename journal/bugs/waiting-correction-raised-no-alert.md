# A correction that waited for signatures raised no alert

- **Found by:** a model, by reading.
- **Symptom:** a correction stayed unpublished, and no alert fired while new periods were published.
- **Cause:** `RubicellCorrectionFailing` covers only a correction whose computation has failed.
- **Fix:** `RubicellCorrectionPending` fires once a settler has had pending corrections for half an hour.
- **Tests:** `OperationsTest.alertsForACorrectionThatStaysUnpublished`.
