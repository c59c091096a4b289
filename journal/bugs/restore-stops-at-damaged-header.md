# A restore lost the rest of a segment after a damaged header

## Found

A model found it while it checked the fix for gaps on a cluster. With 600 bytes overwritten in each dispatch replica's log,
`--accept-gaps` reported entries 76 to 150 as lost, with 24 instructions.

## Cause

A frame's offset comes from the header before it, so a sequential read ends at a damaged header.

## Fix

If an entry cannot be read, the restore searches that segment once for headers with a valid checksum. Entries after the commit
index that the replica recorded still end at the first damage, as a torn write does.

## Cost

One more read of a damaged segment.

## Test

`ClusterRestorerTest.findsTheEntriesAfterADamagedHeader`.
