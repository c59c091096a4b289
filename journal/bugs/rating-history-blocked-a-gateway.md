# A gateway that missed one fleet import never recovered

- **Found by:** a model acting as a tester.
- **Symptom:** 50,000 batteries had 68 changes of capacity, and a gateway was paused for 2 s during the next import. It got no grant until it was restarted, and its batteries stopped.
- **Cause:** an update was bounded at 50,000 enrolments, each with all of its former ratings. It had 71 MB, so the link dropped it, and the leader built it again.
  By arithmetic, the same history could outgrow a lookup's response and the snapshot.
- **Fix:** an update ends after 3 MB of enrolments, and a response after 1 MB. The gateway asks again for the rest. Only changes of power or hub are kept, at most 10,000 for a battery,
  and `SizeLimits` counts them with the fleet. They now expire with time, because a refused import adds no change that could remove them.
- **Cost:** batteries with long histories reconnect after a smaller import. About 40 changes of every power rating of 2,000,000 batteries in 854 days fill the fleet's 1.5 GB, and imports are then refused.
- **Tests:** `RatingHistorySizeTest`, `SizeLimitsTest.countsFormerRatingsInTheSnapshotAndBoundsThemUntilTheyExpire`.
