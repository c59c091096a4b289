# `cluster status` counted empty disks toward a recovery

**Found by** a model that read the code. A unit test confirmed it.

## How it showed

A recovering replica with a peer on an empty disk was not reported as unable to recover.

## Cause

The status counted every running peer, but one on an empty disk answers no recovery request.

## Fix

A replica's status has `empty_disk`, and such peers do not count.

## Cost

None.

## Tests

`ClusterStatusTest.aPeerOnAnEmptyDiskDoesNotCountTowardARecoveryQuorum`.
