# Archived exclusions and revocations were not repaired, and one lost object hid the later ones

## How it showed

A model that tested the restore replaced the archive with a backup between two exclusions. After the loss of all disks,
neither battery was excluded, and nothing had been reported. Unit tests confirmed three related suspicions of that model. A
restriction over 64 seals after the last signed one was not found. One at the index of a deposed leader's entry was dropped.
A damaged snapshot still postponed its successor.

## Cause

A settler forgot a restriction after one upload. The restore probed consecutive names until one was absent, and compared only
indexes with the recovered journal.

## Fix

A settler keeps each restriction until a seal that holds it is archived, and checks and repairs four a second. It also
archives an index of them. The restore reads the indexes, probes past holes for objects that none lists, and compares hashes.
It refuses if a listed object has no intact copy, and `--accept-gaps` reports that in `missing_restrictions`. Listing the
bucket was rejected, because a listing cannot show what is lost. Only an intact snapshot postpones the next.

## Cost

Up to six reads a second for each settler while unsealed restrictions exist. A restore makes 192 probes instead of 64 for
each store and epoch. Each journal's last snapshot is read once for each seal.

## Test

`RestoreRestrictionsTest` and `SnapshotRepairTest`.
