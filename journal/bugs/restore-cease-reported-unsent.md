# A restore's own cease raised a critical alert

**Found by.** A model that tested the restore saw it once.

**Symptom.** After a restore, the feed reported `rubicell-restore-epoch-2` as `unconfirmed`, and `RubicellInstructionUnsent` fired.

**Cause.** That cease is backdated, and lasts 1 s. It has ended before any node runs, and was judged like an operator's instruction.

**Fix.** An instruction with both the caller and the id prefix of a restore gets no report. Either alone could be a user's.

**Cost.** None. Such a report never named a fault.

**Test.** `UnsentInstructionTest.doesNotReportAnInstructionThatARestoreJournaled`.
