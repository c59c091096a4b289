# One follower's hung disk stopped every statement

- **Found by** a model that checked the history of requests under faults, by delaying one follower's `fsync` on real processes.
- **Symptom.** Once 32 MiB waited for that disk, the settlers that polled the follower got no more entries. They were ready, and published nothing until the disk answered.
- **Cause.** A replica told a subscriber to leave only if it heard no leader or its disk was full. This one got heartbeats, but took no entries.
- **Fix.** A replica that lags, by the test that makes it not ready, tells a subscriber to leave once that has all its entries. That covers a slow disk or link too.
  The subscriber keeps the entries of that last answer, so it still gets everything that is committed while all replicas lag.
- **Rejected without trying.** Leaving at every answer of a lagging replica would cost a timeout for each batch while a journal has no leader and a replica is down.
- **Cost.** A settler of an earlier release discards the entries of such an answer and asks the next replica. No message changed.
- **Tests.** In `JournalSubscriberTest`: `leavesAFollowerWhoseDiskHangs`, `leavesAFollowerThatGetsEntriesSlowly` and `deliversCommittedEntriesWhileEveryReplicaLags`.
