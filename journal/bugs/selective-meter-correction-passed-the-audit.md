# A selectively applied meter correction passed the audit

- **Found by:** a model acting as a tester, by reading.
- **Symptom:** once an auditor had accepted a correction's digest, a dishonest journal could apply it only to the periods in which it gains, or apply it again after its undo.
- **Cause:** the alarm was keyed by the digest alone.
- **Fix:** `audit` keeps the periods that a correction still lacks, and raises `overdue` for them. An entry that repeats an earlier correction after a later one has its own alarm.
- **Tests:** `AuditAlarmTest.reportsAMeterCorrectionThatOnlySomeOfItsPeriodsHave` and `reportsAMeterCorrectionThatIsAppliedAgainAfterItsUndo`.
