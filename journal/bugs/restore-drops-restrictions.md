# A restore dropped zone limits and opt-outs, and did not say so

## How it showed

A model acting as a tester added a zone limit of 2,000 W and an opt-out, and lost every disk before the next seal. After the restore the
zone exported 12,000 W, and the report named no restriction.

## Cause

The switch that selects the entries to archive at once had a `default` branch, so restrictions, which came later, got "no". The report had a fixed list of the same age.

## Fix

`RestrictionKind` classifies every entry type without a `default` branch, as `EntryDependencies` and `DispatchClient.needsAdmission` now do. Additions, ends and
parts of restrictions are archived and repeated in order. The report names every kind of change that may be lost.

A model that tested this fix found that an abandoned restore's archived changes were repeated after newer ones of the old machines, which ended an opt-out. Changes of different epochs are now merged by their times.

## Cost

One archive object for each change of restrictions.

## Test

`RestoreRestrictionsTest.repeatsAdditionsAndEndsOfRestrictions`, `keepsAChangeThatFollowedThoseOfAnAbandonedRestore` and `repeatsEveryPartOfALargeAdditionOnce`.
