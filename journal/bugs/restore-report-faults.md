# Four faults of a restore's report

**Found by** models acting as testers.

**Symptom.** One reading with an excessive `instruction_index` made a complete journal incomplete. A command that was killed after its last write had printed nothing, and its repetition could no longer say `complete`.
A repeated restriction that had begun "now" showed the restore's time as `start_at`. A damaged older manifest was not named.

**Cause.** A battery supplies that index. The report came last. The start was the entry's time. Only the last manifest was read.

**Fix.** A battery that names a later instruction for a second before the journal's last entry is no evidence. One that does so only afterwards cannot be told from a loss, and still is. The report is printed before the first rename.
The repeated entry has the original time as its start, and a request without a start still repeats it. Every manifest's checksum is checked, 32 at a time, which adds one read for each seal.

**Test.** `RestoreDirectoriesTest.takesNoReadingFromBeforeTheLastEntryForEvidenceOfALaterOne` and `reportsBeforeItReplacesAnyReplica`, `RestoreRandomDamageTest`, and `RestoreArchiveTest.namesAnEarlierManifestOfWhichNoCopyIsIntact`.
