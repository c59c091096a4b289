# A queue of readings was taken for a wrong clock

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** After a shard's outage of 45 s, a Paho hub sent its queue, and its region gave -2 kW of -20 kW for 2 s.

**Cause.** [Late readings entered the control loop](late-readings-reverse-level.md). With that fixed, those over 30 s late still made every battery `clock_skew`, so they lost their setpoints.

**Fix.** Late readings that continue a timely series and keep gaining on journal time show no wrong clock. A clock that stops for over 30 s is therefore found 5 s later.

**Test.** `SessionExaminerTest.tellsAQueueOfReadingsFromASlowClock`.
