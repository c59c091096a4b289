# Batches behind a lost `after` stalled the leader

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one identity sent 40 batches of 200, each behind a request that never arrived. Another operator got `no_quorum` or `pending` for 60% of its requests, ceases included.
- **Cause:** each element awaits every earlier one, and a search of a list made ending those waits cubic. All of it ran in one go. Held requests also counted toward the limit that closes the leader to everyone.
- **Fix:** a wait keeps its batch's ids in a set, waits end in slices of 4,000, and held instructions count like a flood's. Awaiting only the last earlier element was not chosen: a cease in the middle of a batch may leave before its predecessors.
- **Tests:** `HeldSubmissionsTest`.
