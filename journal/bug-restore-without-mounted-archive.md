# A restore took an archive that was not mounted for an empty one

## How it showed

A model that tested the restore ran it on a machine without the archive's mount, with one surviving host that had missed the last
seals. In a unit test too, the restore succeeded from the disk alone, so it would fork from the seals in the archive.

## Cause

An absent directory reads as an archive without files.

## Fix

If the journal records that a settler has archived a seal, and no archive holds one, the command refuses. Testing whether the
directory exists was rejected, because a mount point does.

## Cost

A restore after the loss of the whole archive needs `--accept-gaps`.

## Test

`RestoreArchiveTest.refusesAnEmptyArchiveToWhichSettlersHaveWritten`.
