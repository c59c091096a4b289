# A restore silently ended at 64 missing seals

## How it showed

A model acting as a tester removed seals 20 to 83 from the archive and kept 84 to 88. `restore` exited 0 with `last_seal` 19.

## Cause

The archive was probed and never listed, and the probe gave up after 64 absent manifests. The search for archived restrictions had a like limit.

## Fix

Restores and settlers list `manifests/` after the seal at which a binary search ends. A restore also lists `seals/` and `restrictions/`.

## Cost

A bucket must allow listing, which Amazon S3 already required. A restore makes one request for each 1,000 seals and archived restrictions.

## Test

`RestoreArchiveTest.findsTheSealsAfterALongRunOfMissingOnes`, and `S3ArchiveTest` for the listing.
