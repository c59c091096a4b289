# A leader with a hung disk kept leading

**Found by** a model that read the consensus code. A simulated cluster confirmed it.

## How it showed

A leader whose disk did not answer still led after 3 s. On a metering shard, backlog that needs an interval file would wait for that disk.

## Cause

It handed over only once 32 MiB were unsynced, which a light load does not reach.

## Fix

A leader that has not synced and applied a committed entry after 2 s hands over to a follower that does not lag.

## Cost

One handover for each such stall.

## Tests

`StorageFaultTest.leaderWhoseDiskHangsHandsOverAlthoughFewBytesArePending`.
