# A second restore reset the feed's positions

**Found by** a model that tested [the feed after a restore](feed-position-survives-restore.md).

**Symptom.** After a restore that lost entries, a complete one ran in the original copy of the cluster directory. A lost position then got 200, and a valid one 400.

**Cause.** Only `cluster.toml` has `feed_epoch`, and that copy had missed the first restore.

**Fix.** A restore also starts new positions if a disk has a later epoch than the directory.

**Cost.** Such a restore ends valid positions too, with 410. The same tester saw that release 3937bcdc refuses a `cluster.toml` with `feed_epoch`. That stays, and the
guide says so: without the key, that release would let programs miss events.

**Test.** `ClusterRestorerTest.endsTheFeedPositionsIfTheDirectoryMissedARestore`.
