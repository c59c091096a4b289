# `invoice` omitted an approved correction of an older period

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a meter correction of a period over a day old was `applied` and sealed. `invoice`, `export` and `payout` gave the old amount with exit status 0 until the UTC day ended.
- **Cause:** such a period is revised only by a seal with `revise_all`, so that a trickle of old readings does not revise it every half hour. A listing's `pending_periods` has only revisions that are due.
- **Fix:** a meter correction counts as a revision request, so its seal revises it, and the existing check of `pending_periods` applies. Listing deferred periods as pending was not chosen: old readings arrive all day in a large fleet, and `invoice` would then nearly always fail. The cost is that the seal also revises other periods with deferred readings.
- **Tests:** `SealWaitTest.meterCorrectionRevisesOldPeriodsAtTheNextSeal`.
