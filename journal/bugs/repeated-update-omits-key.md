# A repeated cluster update omitted a new api node's key

## Found

A model that tested how failures are reported found it. An update failed on a full disk. Its repetition exited 0, and
the new node's receipts failed the audit.

## Cause

A node counted as complete once its directory existed, and its public key was written only after all directories.

## Fix

A node is new until the hosts' configuration, which is written last, places it on its host. The trust file is replaced
atomically as soon as a key is generated.

## Cost

None.

## Test

`ClusterInitializerTest.completesAnUpdateThatFailed`.
