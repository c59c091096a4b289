# A restore from an old archive let replicas delete unarchived entries

## Found

A model that tested the operator's tools suspected it from the code. In a unit test, the restored state named seal 2 as archived
although the archive ended at seal 1. Another model suspected the first fix: restored replicas that started without their snapshot
told a shard to delete up to index 7, where the archive was empty.

## Cause

The progress that settlers had journaled only ever rises, and the restore copied it.

## Fix

A replica deletes nothing until the journal has the configured epoch, and that entry discards all earlier progress. Settlers report theirs
at each start, after they have checked the archive.

The first fix lowered the progress in the snapshot that the restore writes. A replica that replays the log, because its disk is empty or
its snapshot damaged, regained the higher value.

## Cost

After a restore, deletion waits for the reports of a majority of the settlers.

## Test

`RestoreOutcomeTest.deletesOnlyWhatSettlersReportAsArchivedAfterTheRestore`, which runs the restored replicas with and without their snapshots.
It replaces a test that read only the snapshot.
