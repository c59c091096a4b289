# A witness's 409 for a fork raised no alarm

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a witness of protocol version 1.0.0 refused another root at the same size with 409, which `audit` took for a failed download.
- **Cause:** only 422 counted as a fork.
- **Fix:** a 409 at the tree's own size that names no other size is a fork too.
- **Tests:** `ForkedAuditsTest.aWitnessCosignsOnlyOneSideOfAFork`.
