# A stopped shard blocked a hub's backlog for the others

**Found by** a model that tested readings.

**Symptom.** With one of two shards stopped, none of a hub's backlog moved for 45 s.

**Cause.** The messages that were queued in the 3 s before the stall was known were never answered, and filled the hub's window.

**Fix.** Every 3 s of a stall, the queued readings of hubs that read reason codes are answered with 0x97. They stay queued, and may still
commit. In the same case the healthy shard then took 88,887 backlog readings.

Five later runs gave about 99,000 four times, and 3,665 once. The low run was not traced, so its cause is unknown.

**Cost.** The hub sends those messages again.

**Test.** `ReadingRetentionTest.answersAHubsMessagesThatWereQueuedBeforeTheirShardStalled`.
