# A restore replaced the directories of running nodes

## How it showed

A model that tested the restore started the nodes with `rubicell node`, as systemd does. `restore` exited 0, and no replica
could start afterwards.

## Cause

The check read `node.pid`, which only `cluster up` writes. A dry run made no check.

## Fix

The restore holds each node's `node.lock` until it ends, so none can start meanwhile. The command also refuses if a node's
admin port on this machine accepts a connection, which finds a node that runs from an installed copy.

## Cost

A dry run also needs the local nodes stopped.

## Test

`RestoreDirectoriesTest.refusesWhileANodeHoldsItsLock` and `findsALocalNodeThatRunsFromAnotherDirectory`.
