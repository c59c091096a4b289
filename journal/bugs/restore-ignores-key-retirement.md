# A restore accepted a trust file that trusted a retired key

## Found

A model that tested the restore lost every disk in the period of a rotation, and used a cluster directory from before it. The restore
succeeded, and nothing was published from the rotation's first seal.

## Cause

The restore repeated the key's retirement from the archive, but compared the trust file only with key announcements, which were lost.

## Fix

It refuses a trust file that trusts a key at or after its retirement seal. The guide gives the steps for when no newer file exists.

## Cost

A key that was retired through the API without a rotation needs a `last-seal` in the trust file before a restore.

## Test

`RestoreRestrictionsTest.refusesATrustFileThatTrustsARetiredKey`.
