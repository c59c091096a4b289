# The audit deleted a peer's checkpoint that it had not compared

- **Found by:** a model acting as a tester, by reading.
- **Symptom:** after an interrupted poll, a fork at a seal that was not yet verified could go unreported.
- **Cause:** every peer's checkpoint up to the last period's seal was deleted, and that seal can be a later correction's.
- **Fix:** a checkpoint is deleted only once it is compared, or if it precedes the audit's first seal.
- **Test:** `CheckpointStoreTest`.
