# A timeout on a submission's future held the next cease for 3 s

**Found by.** A model that tested the clients.

**Symptom.** A caller applied `orTimeout` to an instruction during a short loss of quorum. Its next cease, on a healthy cluster, took over 3 s.

**Cause.** The caller held the submission's own future. Failing it ended the retries, and the next request waited for that id as its `after`.

**Fix.** The caller gets a copy.

**Cost.** None.

**Test.** `SubmissionTest.keepsResolvingAfterTheCallerCancelsItsFuture`.
