# A full journal refused restrictions while batteries ran

- **Found by:** a model acting as a tester.
- **Symptom:** with less free space than the reserve, an opt-out or a zone limit got 503, although accepted instructions kept their batteries running.
- **Cause:** `DispatchClient.needsAdmission` did not count a new restriction among the requests that stop batteries.
- **Fix:** it now may use the reserve, as its re-splits and its guarantee already did. The 64 MB of retained restrictions bound that use.
- **Not changed:** an exclusion is still refused. Its re-split is a correction, which stops at half of the reserve, so its answer could not be relied on. An opt-out has the same effect.
- **Test:** `FullDiskTest.takesARestrictionWhileBatteriesRun`.
