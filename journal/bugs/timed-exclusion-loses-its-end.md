# A timed exclusion could become permanent

## How it showed

A model that tested the restore excluded a battery with `until` and lost all disks. After the restore the battery stayed
excluded. A model that read the dispatch code saw that a failover could do the same; that was not run on a cluster.

## Cause

The end was a second entry. Settlers did not archive it, and nothing made the two entries commit together.

## Fix

An exclusion is one entry, `ExclusionById`, which holds its end. Settlers also archive the separate end that an earlier
release journaled.

## Cost

A new entry type in format version 3. `journal history --type battery_exclusion` selects it too.

## Test

`ExclusionTest.journalsATimedExclusionAsOneEntry` and `RestoreRestrictionsTest.repeatsTheEndOfAnExclusion`.
