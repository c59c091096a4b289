# A removed replica kept a shard from accepting a lost interval file

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after one of three replicas was removed, the other two lost a file. Neither was ready again.
- **Cause:** the fetcher's peers were the three initial replicas, and it waited for each one's answer.
- **Fix:** it asks the present voters.
- **Tests:** `IntervalStoreTest.givesAFileUpOnceItsLastSilentPeerIsNoVoter`.
