# A repeated import reported its own changes as unchanged

**Found by.** The model that fixed [the same symptom after a failover](bug-failover-hides-import-change.md).

**Symptom.** If an api node failed during `market` or `fleet import`, the command repeated the file on another node, and printed "0 changed" for values that it had changed.

**Cause.** Each answer describes one request, and the command hid that there had been two.

**Fix.** `ApiClient.importFile` adds a warning that says so whenever an earlier attempt may have reached a node.

**Not done.** The first attempt's list of previous prices is still lost with its answer. Keeping it needs an import id in the API, and a new entry type and snapshot state, which take two releases.
The journal has both prices.

**Cost.** The warning also appears if the first attempt journaled nothing.

**Test.** `ApiClientTest.reportsThatAnImportWasRepeated`. `FleetImportTest.countsTheChangesOfAnAttemptWhoseAnswerWasLost` is expected to fail.
