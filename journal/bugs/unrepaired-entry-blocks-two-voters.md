# An unrepaired entry stopped a journal of two voters

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one voter had a corrupt archived entry that its peer had deleted. When that peer got an empty disk, it never recovered.
- **Cause:** the damaged replica kept the segment until its next snapshot, and gave no answer to a request that started at the corrupt entry.
- **Fix:** a corrupt entry that is archived counts as deleted: the answer starts after the archived prefix. A replica that cannot repair one also takes a snapshot, so that the segment goes.
- **Tests:** `MembershipTest.emptyVoterRecoversFromItsOnlyPeerPastACorruptArchivedEntry`.
