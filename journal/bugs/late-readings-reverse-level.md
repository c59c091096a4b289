# Late readings reversed a region's output

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** A hub's live readings fell 20 s behind, as in a client library's queue after a shard's outage. A level of 4 kW gave -22 kW, and `metered_w` was stale.

**Cause.** Every live reading under 30 s old was paired with the present command.

**Fix.** One that is over 5 s late is journaled but stays out of the loop and `metered_w`, and its device gets the time in case its clock is slow.

**Test.** `SlowDeviceTest.takesALateReadingForNoPresentOne`.
