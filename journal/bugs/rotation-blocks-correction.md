# Deleting a retired key left a correction unsigned

## Found

A model that tested the operator's tools found it. Late readings arrived during an archive outage, all keys were
rotated, and the old ones were deleted when the documentation said to. The correction was never published, and the
status showed only the archive's old error.

## Cause

A correction is signed with the key of the seal that made it due. The settler checked only that it had the key of the
next seal.

## Fix

The settler copies a retired key to `retained-keys`, and deletes the copy when every seal of that key is complete with
its corrections. `keys_failure` also covers the oldest pending correction. A correction that has been computed reports
that it waits for signatures.

Letting a later key sign an earlier seal's correction was considered and not built: released verifiers would reject such
a statement.

## Cost

A retired key stays on its host for as long as a correction of its seals is pending. If that host is lost meanwhile, the
key must come from the backup.

## Test

`KeyDirectoryTest`, which fails when `retainKeys` does nothing. It does not cover the settler's call of that method. The
failure itself was seen on a real cluster.
