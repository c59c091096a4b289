# A repeated import reported its own changes as unchanged

**Found by.** The model that fixed [the same symptom after a failover](bug-failover-hides-import-change.md).

**Symptom.** If an api node failed during `market` or `fleet import`, the command repeated the file on another node, and printed "0 changed" for values that it had changed.

**Cause.** Each answer described one request, and the first answer was lost. A first attempt at a fix only added a warning.

**Fix.** The journal already kept a fleet import's counts under an id, which the api node drew at random. It now derives that id from the caller's `import_id` and the request,
and `FileImport` sends one id with every attempt.

Market results are not replicated, and new snapshot state takes two releases. So `FileImport` first asks for a dry run, which uses the leader's existing preview, and reports that
if it had to repeat the import. If the numbers of refused values differ, a period began or became fixed in between, and it warns as before. So it does with an api node that refuses the new parameters.

**Cost.** With several api nodes, a market file is uploaded twice, and its first commit waits for one round trip to the leader for each period. On a busy machine that was about 30 s of 87 s for 720 periods. A repeated import reports the values
from before its dry run, even if another administrator has changed one since.

**Test.** `FleetImportTest.countsTheChangesOfAnAttemptWhoseAnswerWasLost` and `ApiClientTest`.
