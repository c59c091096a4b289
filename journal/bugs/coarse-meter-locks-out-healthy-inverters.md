# Healthy inverters behind coarse meters became `not_delivering`

- **Found by:** a model acting as a tester, for slow inverters. A model that ran one monitor on 5,000 random inverters and setpoints found the other cases.
- **Symptom:** behind a 10 Wh meter, a battery was locked out for 5 minutes after a reversal with a dead time of 40 s or a slow ramp. So was a fast one, 9 s after its setpoint rose from 306 W to 3,655 W.
  With an exact meter, so was one that ramped down from 4,300 W to 148 W at 70 W/s.
- **Cause:** `FailureDetector` took one step against the setpoint for proof, even within the dead time. It counted the readings of 0 J under a small setpoint towards a later large one. And only an output that was too low could show progress.
- **Fix:** only energy after the longest dead time is proof. Readings of 0 J are counted from the last step, at the least setpoint of the last 45 to 90 s. A wrong output needs two steps. Progress counts from both sides.
- **Result,** of 5,000 healthy inverters with three random setpoints each, dead times of up to 45 s and ramps from 70 W/s:

| Meter | Locked out, of those that respond within 45 s | Of slower ones with a dead time of up to 25 s | Of the slowest |
|---|---|---|---|
| Exact | 0, as before | 0 instead of 28 | 9 instead of 51 |
| 1 Wh | 0 instead of 13 | 0 instead of 6 | 95 instead of 158 |
| 10 Wh | 6 instead of 525 | 13 instead of 310 | 67 instead of 273 |

- **What remains:** the six are released homes that were taken for an ignored stop. The others have not moved visibly when their time ends, so their readings are those of a stuck inverter.
- **Cost:** an inverter that is stuck against its setpoint behind a 10 Wh meter is flagged after 64 to 118 s instead of 49 s. Its output is compensated meanwhile, as before.
- **Tests:** `CoarseMeterTest.flagsNoHealthyInverter` and `flagsAStuckInverter`.
