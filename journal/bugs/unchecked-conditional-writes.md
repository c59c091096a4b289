# Storage without conditional writes went unnoticed

## Found

A model that tested the operator's tools suspected it from the code. In a unit test, a settler reported no failure for an archive
that created one object twice.

## Cause

The requirement was only documented.

## Fix

After a start, a settler creates its last archived manifest again with the same bytes, and its archive task fails while that
succeeds. It still archives: refusing such storage would leave entries and exclusions without any copy.

## Cost

One read and one refused write at each start.

## Test

`ArchiveErrorTest.archivesButFailsWhileTheStorageIgnoresConditionalWrites`.
