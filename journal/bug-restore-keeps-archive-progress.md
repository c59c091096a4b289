# A restore from an old archive let replicas delete unarchived entries

## Found

A model that tested the operator's tools suspected it from the code. In a unit test, the restored state named seal 2 as archived
although the archive ended at seal 1.

## Cause

The progress that settlers had journaled only ever rises, and the restore copied it.

## Fix

The restore lowers the progress in the snapshot that it writes to the archive's last seal. It also removes the record by which the
leader ignores a repeated report. The entries keep their hashes.

## Cost

None.

## Test

`RestoreArchiveTest.lowersTheArchiveProgressToTheLastSealOfAnOldArchive`.
