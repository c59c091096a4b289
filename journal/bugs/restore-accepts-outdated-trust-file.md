# A restore accepted a trust file from before a key rotation

## How it showed

A model that read the restore code suspected it. In a unit test, a restore succeeded although its trust file rejected the
last manifest.
Another model then restored a cluster whose last manifest lacked the rotated settler's signature. The restore exited 0, and the
settlers stopped at the last seal before the rotation.

## Cause

A manifest with unknown signatures was skipped like a damaged one, in favour of an earlier seal.
Nothing compared the trust file with the keys that the journal announces.

## Fix

Only absence and damage lead to an earlier seal. An intact manifest that the trust file rejects is an error, which names
`rotate-key`.
That first fix did not cover the second case, so the trust file must also hold the key that each settler announced last.

## Cost

The operator must fetch the current trust file first.

## Test

`RestoreArchiveTest.refusesATrustFileThatRejectsTheLastManifest` and `refusesATrustFileThatLacksTheLastAnnouncedKey`.
