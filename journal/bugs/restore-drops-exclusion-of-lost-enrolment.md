# A restore dropped the exclusion of a battery whose enrolment was lost

## How it showed

A model that read the restore code suspected it. On a cluster, a battery was imported and excluded after the last seal, and
all disks were lost. After the restore and the repeated import, it was not excluded.

## Cause

The entry named batteries by index, which means nothing without the enrolment.

## Fix

`ExclusionById` names ids. The fleet remembers an excluded id that is not enrolled, and excludes it at its enrolment.

## Cost

An exclusion stores each id instead of four bytes. Snapshots gain a component in format version 3. Exclusions that an earlier
release journaled still have only indexes.

## Test

`ExclusionTest.excludesABatteryThatIsEnrolledAfterItsExclusion` and
`RestoreRestrictionsTest.repeatsTheExclusionOfABatteryWhoseEnrolmentIsLost`.
