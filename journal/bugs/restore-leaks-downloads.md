# A restore from S3 failed now and then with "Unexpected status line"

**Found by.** A rerun of the case for read errors in a restore.

**Symptom.** `restore --dry-run` logged leaked connections, took journal bytes for an HTTP status line, and exited 1.

**Cause.** A reader that needed only part of a file, such as the entry of a receipt, left its download open. By the log, the HTTP client reused that connection once the reader was garbage collected.

**Fix.** `ArchivedHistory` keeps its readers, and the restore closes their files at its end.

**Cost.** The headers of one range for each reader stay in memory until then.

**Test.** `RestoreArchiveTest.closesADownloadThatItReadOnlyInPart`.
