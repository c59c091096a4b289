# One cut download of a snapshot ended a restore

**Found by.** A model that tested the operator's tools.

**Symptom.** After one reset connection in a 168 MB snapshot, `restore` exited with "unexpected end of stream" and named no object. Nothing was lost.

**Cause.** Only the reader of seals resumed a failed download. Snapshots, archived restrictions and the search for the last manifest used the archive directly.

**Fix.** `RestoreSources` gives every reader stores that resume.

**Cost.** None.

**Test.** `RestoreArchiveTest.repeatsEveryRequestThatFailsOnce`.
