# A restore took an archive that was not mounted for an empty one

## How it showed

A model that tested the restore ran it on a machine without the archive's mount, with one surviving host that had missed the last
seals. It exited 0 with 5 of 9 seals, and named the absent directory as a source. The journal forked from the archive, and the
settlers published nothing more.

## Cause

An absent directory reads as an archive without files.

## Fix

If the journal records that a settler has archived a seal, and no archive holds one, the command refuses. Testing whether the
directory exists was rejected, because a mount point does. The report names a store as the source of the last seal only if it holds it.

## Cost

A restore after the loss of the whole archive needs `--accept-gaps`.

## Test

`RestoreArchiveTest.refusesAnEmptyArchiveToWhichSettlersHaveWritten`.
