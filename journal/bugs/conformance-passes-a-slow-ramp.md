# `conformance` passed a ramp to a wrong power

- **Found by:** a model that reviewed the check.
- **Symptom:** a device that ramped at 100 W/s to 3,000 W passed for a setpoint of 1,000 W.
- **Cause:** two means in a row had to be within 25% of the setpoint, and a slow ramp stays there for long enough.
- **Fix:** the two means must also show a slope below 1/80 of the setpoint in a second, allowing for the dating of a meter's steps. A slower ramp from 0 W does not reach the range within the response time of 45 s.
- **Cost:** each change of power takes up to 45 s to confirm behind a meter with steps, and a wrong device fails 32 s later.
- **Test:** `PowerCheckTest.acceptsASlowRampOnlyIfItEndsAtTheExpectedPower`.
