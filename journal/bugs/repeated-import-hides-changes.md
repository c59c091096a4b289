# A repeated import reported its own changes as unchanged

**Found by.** The model that fixed [the same symptom after a failover](failover-hides-import-change.md).

**Symptom.** If an api node failed during `market` or `fleet import`, the command repeated the file on another node, and printed "0 changed" for values that it had changed.

**Cause.** Each answer described one request, and the first answer was lost. A first attempt at a fix only added a warning.

**Fix.** The journal already kept a fleet import's counts under an id, which the api node drew at random. It now derives that id from the caller's `import_id` and the request,
and `FileImport` sends one id with every attempt.

**Still open** for market files, whose import only warns. Their results are not replicated, and new snapshot state takes two releases.

**Failed attempt.** The command first asked for a dry run of a market file, and reported that if it had to repeat the import. A model that tested this found two regressions, so it was undone.
The first commit waited for one round trip for each period, about 30 s for 720 periods on a busy machine, so a period could begin without its value. And if a period began between the attempts, the report
listed a value that was never journaled.

**Tests.** `FleetImportTest.countsTheChangesOfAnAttemptWhoseAnswerWasLost`, whose market part is expected to fail, and `ApiClientTest`.
