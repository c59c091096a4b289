# A rotation between an edit of the hosts and the update left a key behind

## Found

A model that tested the operator's tools suspected it from the code. In a unit test, the moved settler had only the key that had
not started.

## Cause

`rotate-key` wrote the new key to the new host's directory, and `cluster update` copied only from the directory with the newest
key.

## Fix

The update collects each trusted key from all the node's directories.

## Cost

None.

## Test

`ClusterInitializerTest.movesTheCurrentKeyOfASettlerThatWasRotatedAfterTheEdit`.
