# A rejected meter correction became pending again

- **Found by:** a model acting as a tester, by reading.
- **Symptom:** after 100 later corrections had finished, a repeated proposal was journaled as a new one, although it had been rejected or applied.
- **Cause:** the ledger forgot all but 100 finished corrections.
- **Fix:** it keeps the id and the decision of an older one until its rows are too old to be proposed, and refuses a repetition with that decision.
- **Test:** `MeterCorrectionApprovalTest.keepsARejectionAfterAHundredLaterCorrections`.
