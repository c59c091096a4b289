# After a rebalance, a later value displaced an acknowledged reading

- **Found by:** the model that wrote the rebalance, which weakened P3 for it.
- **Symptom:** one shard committed 1,000 J for a second, and a lower one 4,000 J a minute later. The statement counted 4,000 J.
- **Cause:** copies in two shards were ordered by seal and journal id.
- **Fix:** under `pay-as-instructed/5` and `gb-balancing/4` they are ordered by their entries' times, also across seals and among early readings. A revision that meets a new duplicate sums its period again in that order.
  The simulation's `StatementChecker` again requires the first acknowledged value, and takes that from the battery and not from the times.
- **Cost:** that sum runs on one thread.
- **Remains:** two values that are journaled within the difference of two shard leaders' clocks can be taken in the wrong order. Without clocks, a shard would have to hear from the other one, or a gateway from dispatch,
  before it acknowledges, and P3 promises an acknowledgement whenever one shard has a majority.
- **Tests:** `BaselineRuleTest.countsTheFirstCommittedOfTwoValuesInDifferentShards`, and the `revised-` vectors.
