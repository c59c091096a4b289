# An unreadable sector stopped a replica at every start

**Found by** a model that read the recovery code. A simulated cluster confirmed it.

## How it showed

With a read error at one byte of a committed segment and of the snapshot, the running replica stopped when its scan reached that byte, and a restart failed.

## Cause

Every failed disk operation stopped the node. Only a wrong checksum caused a repair.

## Fix

A replica treats a read error in a committed entry or a snapshot as corruption. If a read ahead fails, it reads just the requested bytes, so that the repair starts at the damaged entry.

A read error after the anchor still stops the start, because a transient one would cut acknowledged entries. `restore` also still fails, so that it reports no false loss.

## Cost

If the disk refuses the repair's write too, the replica stops as before.

## Tests

`StorageFaultTest.repairsAnUnreadableSegmentAndSnapshot`.
