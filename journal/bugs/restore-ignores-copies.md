# A restore ignored an unlisted node's disk, or a spool without an epoch

## How it showed

Models found both by reading the code. The tests below then showed them.

## Cause

Only the nodes in `[hosts]` were read, which a backup from before `add-voter` lacks. A spool without an epoch ranked last, even if the other copies were of an epoch that a restore had ended.

## Fix

Every node's directory under `hosts` is read. If a spool without an epoch conflicts with the others, and no disk is of the latest epoch, the restore refuses.

## Test

`RestoreDirectoriesTest.readsTheDiskOfAReplicaThatTheConfigurationLacks` and `RestoreSpoolEpochTest.refusesIfASpoolWithoutAnEpochMayBeTheLatest`.
