# A second restore accepted an unmounted archive

**Found by.** A model that tested settlement, by reading the code.

**Symptom.** If no settler had archived anything since a restore, the next restore did not refuse an archive that looked empty, although it might hold later seals than any disk.

**Cause.** The refusal depends on the settlers' reports of their progress, and an earlier fix made a new epoch delete those.

**Fix.** A new epoch replaces each report with an empty one. That permits no deletion of entries, but records that the archive was in use.

**Cost.** If the archive is really lost, each restore needs `--accept-gaps` until a settler has archived a seal again.

**Test.** `RestoreArchiveTest.refusesAnEmptyArchiveToWhichSettlersWroteInAnEarlierEpoch`.
