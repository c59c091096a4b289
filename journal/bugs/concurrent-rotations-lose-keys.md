# Concurrent `rotate-key` commands lost keys

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** three commands exited 0, but the trust file had one new key. All three old keys were retired, and no statement was published.
- **Cause:** each command read, edited and replaced the trust file without a lock.
- **Fix:** `ClusterLock` is a file lock that the commands which change the cluster directory hold.
- **Tests:** `ClusterLockTest`.
