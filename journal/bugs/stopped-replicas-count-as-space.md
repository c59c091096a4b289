# Stopped replicas counted as having disk space

**Found by** a model that tested the replicated journal with real processes.

## How it showed

With two of five replicas stopped and a third under 512 MiB, 400 instructions were accepted. Then 10 of 10 ceases stayed `pending`.

## Cause

The leader counted every replica that had not reported a low disk. It also counted a follower under 128 MiB, which takes no entries, toward its quorum, and so went on leading without committing.

## Fix

Only responsive replicas count as having space. A follower with an exhausted disk counts toward no quorum and grants no pre-vote, so the leader steps down, states its final commit index, and is not elected again and again.

## Cost

While no majority can store an entry there is no leader, and so no grants: batteries stop when their leases end. Before, they continued although no cease could commit.
`FollowerProgress` has a new component in format version 3.

## Tests

`StorageFaultTest.stoppedReplicaDoesNotCountAsHavingDiskSpace` and `hasNoLeaderAndNoElectionsWhileNoMajorityCanStoreAnEntry`.
