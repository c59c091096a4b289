# `cluster resume` accepted half of the voters

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one of two voters was told to trust its disk, although it had no majority.
- **Cause:** the number of required peers was computed for an odd number of voters, and ignored a joint membership.
- **Fix:** the check is `Membership.isQuorum`.
- **Tests:** `MembershipTest.oneOfTwoVotersCannotResumeAlone`.
