# `journal check` called a healthy replica corrupt

**Found by** a model that tested the replicated journal with real processes.

## How it showed

The 193rd check of a running replica, without any fault, exited 1 with `entry 1980 is corrupt or missing`.

## Cause

The command read the anchor once, and the replica deleted an archived segment during the scan. `journal tail` had the same race.

## Fix

A failed read is followed by another read of the anchor, which a replica moves before it deletes. `check` then starts again from the new first index, and `tail` says that the entry is archived.

## Cost

None.

## Tests

`StorageFaultTest.checkDoesNotReportEntriesThatWereDeletedAfterItReadTheAnchor`.
