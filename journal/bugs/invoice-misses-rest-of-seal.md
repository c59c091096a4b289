# An invoice lacked periods that its checkpoint covered

**Found by.** A model that tested the fix for [pending corrections](invoice-misses-pending-corrections.md).

**Symptom.** One seal closed 40 periods. An invoice had 11 of them, and the next counted all 40 as already invoiced.

**Cause.** Only corrections counted as pending, but a seal's revisions 0 are published one by one too.

**Fix.** The rest of a partly published seal is pending.

**Cost.** None.

**Test.** `CorrectionSchedulerTest.listsTheRestOfAPartlyPublishedSealAsPending`.
