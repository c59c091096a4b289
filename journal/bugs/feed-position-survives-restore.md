# A follower of the feed missed the cease of a restore

**Found by.** A model that tested the retries of `dispatch events --follow`.

**Symptom.** The command resumed after index 14 of the lost journal, and never printed the cease at index 11 that had ended a booking.

**Cause.** A restore reuses lost indexes, and a position had no epoch.

**First fix.** Each page has the epoch, and the command exits if it changes. Other programs still missed events.

**Fix.** A restore that may have lost a dispatch entry records its epoch as `feed_epoch`. Positions then start at 10^12 times that epoch, and a lower one,
except 0, is answered 410.

**Rejected by argument.**

- Keeping plain indexes valid. The same request is then either an old position or a new index, so one of the two gets a wrong answer.
- Marking positions in every cluster. Old api nodes would refuse them during an upgrade, and a program that compares `index` with `next_after` would drop
  events in a cluster that was never restored.
- Skipping the lost indexes. Their number is unknown, and the hash chain needs an entry at each.

**Cost.** After such a restore, a program that passes an `index` as `after`, instead of `next_after`, gets 410 until it adds the offset. A restore by an earlier
release has no `feed_epoch`, so its positions stay as they are.

**Test.** `RestoreTest`, `FeedPositionsTest`, `ClusterRestorerTest.billsOnlyWhileTheDispatchJournalIsKnownToBeComplete` and `EventsCommandTest`.

The first 410 and the manual told callers to resume with `after=0`. A model that tested settlement read that this gets 410 too once any event has expired.
That refusal is right, because the caller would miss events without notice, so both now say to omit `after`
(`FeedPositionsTest.tellsACallerWithAnEarlierPositionToOmitAfter`).
