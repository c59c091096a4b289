# A shard that was added again on other hosts never started

## Found

A model that tested the operator's tools added a shard to `[hosts]`, removed it, and added it on other hosts. Its replicas never
became ready.

## Cause

`created-nodes.txt` still listed the replicas, so they got unformatted disks and waited for peers.

## Fix

Removing a shard, which must be unused, removes its lines.

## Cost

None.

## Test

`ClusterInitializerTest.keepsTheFormattedDisksOfAShardThatIsAddedAgain`.
