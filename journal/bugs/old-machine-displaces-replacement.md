# A replaced machine from before the upgrade displaced its replacement

## Found

A model that tested the operator's tools found it. A host failed during the upgrade from format version 1 and was
replaced. When it booted again, the peers refused the replacement, and a cease got 503.

## Cause

Data without a cluster marker counted as new, so the old machine dated its installation at the present time.

## Fix

A directory without `installations.txt` is dated by its lock file, which its first start created. A replica that
restarts on the same unmarked data keeps its date. `restore` deletes the lock files that it creates. Testing for a
non-empty data directory would not do, because that of an api node or gateway is empty.

## Cost

None.

## Test

`InstallationsTest`.
