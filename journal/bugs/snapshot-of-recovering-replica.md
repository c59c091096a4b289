# A recovering replica offered its snapshot to settlers

**Found by** a model that read the consensus code. A simulated cluster confirmed it.

## How it showed

A replica that was waiting for its recovery quorum answered a settler's request with its snapshot.

## Cause

`SnapshotServer` withheld the snapshot only on a leader. The disk of a recovering replica may still turn out to be another cluster's.

## Fix

It offers none until the replica has recovered.

## Cost

None: the settler asks another replica.

## Tests

`RecoveryTest.recoveringReplicaOffersSettlersNoSnapshot`.
