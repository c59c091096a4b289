# An update removed a shard that was in service

## Found

A model that tested the operator's tools found it. The update and `cluster status` exited 0, while no reading of that
shard's batteries committed.

## Cause

Only the initial shards were fixed, and the cluster directory does not record `add-shard`.

## Fix

The update asks the cluster for its shard count, and refuses the removal unless the shard is known not to be in service.

## Cost

Removing an unused shard needs a running cluster.

## Test

`ClusterInitializerTest.removesOnlyAShardThatIsKnownNotToBeInService`, which fails when `JournalChanges`
finds no changes. It does not cover the command's call of that class.
