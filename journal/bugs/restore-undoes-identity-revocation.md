# A restore undid the revocation of an identity

## How it showed

A model that tested the restore revoked `operator:former-employee` and lost all disks before the next seal. After the restore
that operator's instruction was accepted.

## Cause

Settlers archived a fixed list of entry types, which lacked `IdentityRevocation`.

## Fix

They archive every type whose payload is a `RevocationEntry`.

## Cost

None.

## Test

`RestoreRestrictionsTest.repeatsAnIdentityRevocation`.
