# A restore took a read error for a loss

## How it showed

A model that tested the restore cut one S3 download halfway. The report listed 25 intact instructions as lost. With only the
archive left, the error advised removing an intact signed seal.

## Cause

`StoredRange`, `StoredSeal` and the search for the last signed manifest caught `IOException` together with damage.

## Fix

`RetryingFileSource` resumes a download at its offset, which also covers an idle connection that the server closed. After
three failures the command names the file and stops. `journal history` reads through the same classes.

## Cost

A file that is unreadable for good stops the command until it is moved aside, even if another copy exists. Skipping it could
let an uncommitted entry take the place of a committed one.

## Test

`RestoreArchiveTest.resumesADownloadThatFails` and `reportsAPersistentReadErrorInsteadOfALoss`.
`readsAnotherCopyOfATruncatedFile` shows that damage is still skipped.
