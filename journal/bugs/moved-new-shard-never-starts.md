# A new shard whose hosts were corrected never started

## Found

A model that tested the operator's tools found it. All three replicas stayed `recovering`, and `add-shard` accepted the
shard.

## Cause

Only a replica's first directory was formatted, whether or not it had ever run.

## Fix

If an update moves the majority of a shard that the cluster reports as not in service, it formats those replicas. For
any other journal it warns and names `restore`: a refusal would block a restore onto new hosts. `add-shard` requires a
leader, unless it is given `--api`.

## Cost

Such an update waits up to 30 s for an api node.

## Test

`ClusterInitializerTest.formatsAMovedShardUnlessItIsInService`, which fails when `JournalChanges`
finds no changes. It does not cover the command's call of that class.

An initial journal whose majority moves before the first start is still not formatted, as
`formatsNoInitialJournalThatMovesBecauseItMayHaveRun` requires. It cannot be done safely. Hosts run on copies of the cluster
directory, so that directory is the same whether or not the cluster has run. The former hosts are silent in both cases,
and a remaining replica may be stopped or have an old disk. Formatting a majority of a journal that has run would start
a second history under the same keys. Only the administrator knows, and says so by running `cluster init` again.
