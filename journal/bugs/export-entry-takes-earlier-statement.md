# `export --entry` could export a statement that lacked the entry

- **Found by** a model that read the export. A test with a scripted api node confirmed it; it was not run on a cluster.
- **Symptom.** The command exported a period that had closed before the entry, and exited with 0.
- **Cause.** The search stops at a period that is not yet published. If that period was published before the final listing, it was returned unchecked.
- **Fix.** The result's checkpoint is checked. The command then says that no published statement covers the entry.
- **Test.** `ExportCommandTest.takesNoStatementThatWasPublishedDuringTheSearchAndPrecedesTheEntry`.
