# An old backup restored a retired authority

## How it showed

A model acting as a tester read that neither the journal nor the archive records `authority retire`.

## Fix

That step journals the outgoing authorities' serial numbers as revoked, and settlers archive them at once. A restore refuses a directory that trusts one, and names it if `--accept-gaps` continues.
A backup from before the rotation of a receipt key is still not detected.

## Test

`RestoreRestrictionsTest.refusesADirectoryThatTrustsARetiredAuthority`, and `AuthorityRotationTest` for the journaling.
