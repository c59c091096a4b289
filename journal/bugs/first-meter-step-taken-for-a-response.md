# A home's first meter step was taken for a response

- **Found by:** a model acting as a tester.
- **Symptom:** with steps of 2.5 Wh, homes of 400 W and dead times of 10 or 30 s, a level 18 s after connecting was 10% to 44% off for up to 80 s.
- **Cause:** three things. A first reading of 9,000 J passed for an exact meter's. A home's first step passed for the response, which gave a short response time and then a false loss.
  And batteries whose meters could not yet show whether they were late counted as witnesses that others were stuck.
- **Fix:** a step of 2.5 Wh is assumed at once. A meter's first step is a response only if its earlier readings rule out a home. Only a battery that has responded, or is late, is a witness.
- **Limit:** a home whose meter has made no step is unknown. With 10 Wh and 400 W that lasts up to 90 s, and left a level of 30 kW up to 6% off.
- **Test:** `CoarseMeterLevelTest.holdsALevelOfSlowInvertersSoonAfterTheyHaveConnected`.
