# A replica that restarted on a full disk kept its archived entries

**Found by** a model that read the recovery code. A simulated cluster confirmed it.

## How it showed

A follower with an exhausted disk restarted five entries behind. It stayed `recovering`, and deleted nothing after the archive had passed its entries.

## Cause

Only the leader sent the archived index, in answer to a follower's progress. A recovering replica reports none, and cannot finish recovering without space.

## Fix

A replica with an exhausted disk sends its archived index to all peers, in any role. A peer that knows a higher one answers.

With two of a shard's three disks exhausted, the entries after the last cut are still not archived, because a cut needs a leader. That shard waits until space is freed.

## Cost

One small message to each peer per heartbeat interval, while the disk is exhausted.

## Tests

`StorageFaultTest.exhaustedReplicaThatRestartsBehindDeletesItsArchivedEntries`.

## Two full disks of three

This was run on a cluster, with files that left 80 MiB on two of a shard's disks for 48 s. The shard acknowledged nothing and kept its unsealed entries, while statements
were published without it. Once the files were deleted, it recovered without a restart, and the latest revisions had all 1,200 acknowledged readings.

A snapshot may leave only 64 MiB while its predecessor still exists. A higher limit was rejected by argument: a replica under 128 MiB could then never write the snapshot
that lets it delete entries.
