# A restore reordered exclusions around a gap

## Found

A model that tested the restore damaged a timed exclusion that an indefinite one had replaced. After `restore --accept-gaps`, the
exclusion ended at that time and the battery ran.

## Cause

Since [entries after a gap are kept](restore-ends-dispatch-journal-at-gap.md), the archive's copy of a lost exclusion was appended after
the entries that had overridden it.

## Fix

The exclusions, end times and inclusions that followed a lost restriction are repeated with it. They are ordered by term and then by
index, so a deposed leader's inclusion does not undo a committed exclusion.

## Cost

Those entries are in the restored journal twice.

## Test

`RestoreRestrictionsTest.keepsTheOrderOfALostExclusionAndALaterChange` and `doesNotRepeatADeposedLeadersInclusion`.
