# A repeated import reported its own changes as unchanged

**Found by.** The model that fixed [the same symptom after a failover](failover-hides-import-change.md).

**Symptom.** If an api node failed during `market` or `fleet import`, the command repeated the file on another node, and printed "0 changed" for values that it had changed.

**Cause.** Each answer described one request, and the first answer was lost. A first attempt at a fix only added a warning.

**Fix.** The journal already kept a fleet import's counts under an id, which the api node drew at random. It now derives that id from the caller's `import_id` and the request,
and `FileImport` sends one id with every attempt.

Market files got the same fix with format version 6. Before each period's market entries, the leader journals a record of what they add or change under the import's id, and
replicas keep the records for 6 hours, up to 200,000 values. A value that is unchanged for a repetition is reported as its record says. That also covers a
[reply that a failover loses](failover-hides-import-change.md), so the preview round trip for each period is gone. Tagging each stored price with its last change would need no limit,
but would enlarge every snapshot for as long as the price is kept, which for a system price is for ever.

**Failed attempt.** The command first asked for a dry run of a market file, and reported that if it had to repeat the import. A model that tested this found two regressions, so it was undone.
The first commit waited for one round trip for each period, about 30 s for 720 periods on a busy machine, so a period could begin without its value. And if a period began between the attempts, the report
listed a value that was never journaled.

**Tests.** `FleetImportTest.countsTheChangesOfAnAttemptWhoseAnswerWasLost`, `MarketInputTest`, `ImportHistoryTest` and `ApiClientTest`.
