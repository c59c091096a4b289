# A restarted settler filled its disk with second copies of its spool

**Found by.** A model that tested the restore.

**Symptom.** A settler whose free space exceeded each journal's spool, but not their sum, filled its disk after a restart and never replayed again.

**Cause.** A regression of [keeping the spool across a restart](settler-restart-deletes-spool.md). Each journal compared only its own copy with the free space.

**Fix.** The journals share one budget: half of the space that is free when the first of them is delivered again. A copy that does not fit is deleted.

**Cost.** On a nearly full disk, more of the earlier copies are deleted before a replica has delivered all of their entries. [A later fix](low-disk-deletes-retained-spool.md) removed that.

**Test.** `RestoreSpoolTest.countsTheEarlierCopiesOfAllJournalsAgainstHalfTheFreeSpace`.
