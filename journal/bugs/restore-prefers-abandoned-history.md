# A restore continued an abandoned history

## How it showed

A model acting as a tester abandoned a restore that had sealed one period, and let the old machines seal the same period. The next restore exited 0 without their five acknowledged instructions.

## Cause

A tie between two histories' last periods went to the later epoch.

## Fix

A tie goes to the epoch of the surviving disks. Without such disks the command refuses, and `--from-epoch` selects. The report names every history that it does not continue. The seals' times were not
used: they come from the clocks of two sets of machines, and both may have run at once.

## Test

`RestoreEpochsTest.asksWhichHistoryToContinueIfBothSealedThePeriod` and `breaksATieByTheEpochOfTheSurvivingDisks`.
