# A repeated restore ignored a disk that an interrupted one had renamed

## How it showed

A model that tested the restore killed the command between the two renames of the only surviving dispatch replica. The next
run exited 0 and lost 5 of 5 instructions. A failure after the renames made the next run refuse its default epoch.

## Cause

Only `data` was read, and nothing recorded that an installation had begun. The renames were not synced.

## Fix

`restore-in-progress.txt` is synced before the first rename, and deleted once the configuration has the new epoch. The next
run reads the renamed directories, and sets the interrupted run's output aside. It also reads any renamed directory of the
configured epoch, which only an interrupted restore leaves. Renames and configuration files are synced. Finishing the
interrupted installation was rejected, because its report was never printed and a dry run must change nothing.

## Cost

One directory sync for each replica and host.

## Test

`RestoreDirectoriesTest.readsADiskThatAnInterruptedRestoreRenamed` and `repeatsARestoreThatFailedAfterItsRenames`. No test
cuts the power, so the syncs are untested.
