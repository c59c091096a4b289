# The offline list missed batteries

- **Found by:** a model acting as a tester, on a real cluster and by reading.
- **Symptom:** two offline batteries of 20 counted at full power against the instruction, which cost a third of the pay. It took batteries that were enrolled from next week, or a pause of the replicas at the period's start.
  Batteries that were imported during a period were on no list either.
- **Cause:** the lister filled its quota with batteries that settlement ignores, and ran only in the last 3 s before a period.
- **Fix:** it skips batteries that are not enrolled in the period. It lists a region for the present period too, if this leader has not done so since the region's enrolment changed.
  Under the newest versions a list applies to the window in which it is journaled.
- **Test:** `OfflineListerTest`.
