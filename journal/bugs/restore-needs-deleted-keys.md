# A restore could leave seals that no majority can sign

## Found

A model that tested the operator's tools suspected it from the code. In a unit test, a restore succeeded although two of three
settlers had deleted the key of the next seal.

## Cause

A restore can return to a seal before a rotation, after which the documents say to delete the old key.

## Fix

The restore refuses, and names two ways to continue: the keys' backup, or an earlier `first-seal` for their successors, which it
now accepts. It does not edit the trust file itself, because auditors must agree to that.

## Cost

None.

## Test

`RestoreArchiveTest.refusesIfMostSettlersLackTheRetiredKeyOfAnUnsignedSeal`.
