# One slow clock set the time of two voters

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one of two voters restarted 4 s behind, beside four right hosts. Journal time stayed behind, and every instruction was refused as `issued_in_future`.
- **Cause:** the median of an even number took the lower sample, and asked the other hosts only while a peer was silent. A restarted replica did not wait for them either, since its peer was confirmed.
- **Fix:** a tie among the voters is decided by the hosts, both in the median and before a recovery ends. Such a recovery takes up to 2 s longer.
- **Tests:** `MembershipTest.otherHostsOutvoteTheSlowClockOfOneOfTwoVoters`.
