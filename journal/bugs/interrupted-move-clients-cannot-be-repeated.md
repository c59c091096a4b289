# An interrupted `authority move-clients` could not be repeated

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after one failed write, the repetition exited with "TLS failed".
- **Cause:** the viewer had its new key beside its old certificate, and the step read the revocations with those before it would have repaired them.
- **Fix:** it reads them as the auditor if the viewer's key does not match. Directories are renewed one at a time, so at most one is in that state.
- **Tests:** `AuthorityRotationTest`.
