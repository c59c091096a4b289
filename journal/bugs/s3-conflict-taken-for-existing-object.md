# S3's 409 was taken for an existing object

## How it showed

A model that tested the restore killed one settler during its upload of an exclusion, while the other two got 409
`ConditionalRequestConflict`. The exclusion was never archived. The bucket was a test server, not Amazon S3.

## Cause

`createFile` returned "exists" for 409, which says only that another upload is in progress. Restrictions and snapshot
descriptors were not read back.

## Fix

A conflict is retried up to ten times, and is then an error. Both kinds of object are read back.

## Cost

A settler that loses such a race waits 200 ms for each conflict.

## Test

`S3ConflictTest`.
