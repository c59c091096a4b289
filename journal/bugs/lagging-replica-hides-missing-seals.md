# A lagging replica's disk hid missing seals from a restore

**Found by** a model that tested the restore with real processes.

## How it showed

A host was down while seals were archived and evicted, and the archive was then replaced with an older backup. With that host's disks, `restore` listed nothing as lost,
and a published statement answered 503. Without them it refused.

## Cause

The check took every entry from the least first index of any replica as retained, wherever that replica's log ended.

## Fix

A seal without files passes only if the union of the replicas' logs contains its whole range. If its manifest is lost too, the range extends to the next manifest's cut.

## Cost

None.

## Tests

`RestoreArchiveTest.refusesAMissingSealAlthoughLaggingReplicasHoldEarlierEntries`.
