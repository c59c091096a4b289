# An instruction that a cease had passed was accepted after it

**Found by** a model that tested the change that lets a cease pass a backlog.

**Symptom.** With one `issued_at`, an export was queued between two copies of another request. A cease passed all three, and the export then ran.

**Cause.** The cease journaled an overtake of the last queued item. That was the second copy, whose id was decided before the export.

**Fix.** It names the last of the undecided ids, by the position of each id's first copy. This costs nothing.

**Test.** `SubmissionOrderTest.refusesAPassedInstructionBetweenTwoCopiesOfAnother`.
