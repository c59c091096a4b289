# A repeated restore reported kept instructions as lost

**Found by.** A model that examined what a second `restore` changes. A unit test reproduced it.

**Symptom.** The first restore listed an instruction under `rehashed_instruction_ids`. The second listed it under `lost_instruction_ids`, although the journal had it.

**Cause.** Receipts were matched only by entry hash.

**Fix.** A receipt also matches the entry at its index that has its id and request digest.

**Not a bug.** A second restore before any start reports `complete: false`, and adds a cease at the time of the first, which ends nothing. Nodes run on copies of the restored
directories, so the command cannot know that none has (restore-reports-complete-after-loss.md).

**Cost.** None.

**Test.** `ClusterRestorerTest.matchesAReceiptWhoseEntryAnEarlierRestoreRehashed` and `keepsEveryEntryAndTheIdleTimeIfItIsRepeatedBeforeAStart`.
