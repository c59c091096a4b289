# `--safe-to-stop` counted a peer whose disk was too full for new work

**Found by** a model that read the code. A unit test confirmed it.

## How it showed

With one of three replicas under 512 MiB free, another was reported safe to stop. Without it, the leader refuses new work.

## Cause

Such a replica is ready, and its status did not show the low disk.

## Fix

The status has `disk_low`. A stop is unsafe if it ends the majority with space. If there is none already, a replica may be stopped, for example to enlarge its disk.

## Cost

None.

## Tests

`ClusterStatusTest.aPeerWithALowDiskDoesNotReplaceAReplicaWithSpace`.
