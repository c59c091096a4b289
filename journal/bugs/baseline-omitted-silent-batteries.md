# An outage or a failover lowered the baseline

- **Found by:** a model acting as a tester, on a real cluster.
- **Symptom:** half of 1,600 homes of 1 kW lost their link for 80 s. The baseline became 0.8 MW, and doing nothing was paid as 0.8 MW. With a change of leader, an outage of 12 s had the same effect.
  A hub that changed its gateway without a FIN counted twice for some seconds, and raised the baseline by 22%.
- **Cause:** a sample was the sum of whichever batteries reported. Its only guard compared battery counts within one leader's window. The merger did not remove a duplicate from that sum.
- **Fix:** a sample counts each reporting battery once, and adds the journaled own use of the others. The leader journals its mean every minute, and a new leader continues it.
  The 98% rule is deleted.
- **Tests:** `SteadyHomesTest`, `MeasuredBaselineTest.continuesTheMeanOfThePreviousLeader`.
