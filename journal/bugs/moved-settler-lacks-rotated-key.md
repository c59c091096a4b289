# A moved settler lacked its rotated key, and counted as ready

## Found

A model that tested the operator's tools found it. After `rotate-key` and a move, the settler signed nothing,
`--safe-to-stop` passed for a peer, and no seal was published in six periods without that peer.

## Cause

`cluster update` copied only `signing-key.pem`, and generated a key for all seals if that was absent. Readiness ignored
the key.

## Fix

The update copies all key files from a directory that has the node's newest trusted key, and refuses if a settler's is
lost. A settler is ready only with the key of its next seal.

## Cost

None.

## Test

`ClusterInitializerTest.movesASettlerWithItsRotatedKey`, `refusesToMoveASettlerWhoseKeyIsLost` and
`SettlerReadinessTest.isNotReadyWithoutItsSigningKey`.
