# Other regions' opt-outs made a booking expire, and an exclusion did not affect it

- **Found by:** a model acting as a tester.
- **Symptoms:** 50 opt-outs a second in another region made a feasible booking expire. An exclusion that committed during a booking's division left 90 kW accepted on one battery of 5 kW.
- **Cause:** a division in the background counted as current by the whole fleet's count of restrictions, and was repeated without a bound. A change of batteries only rebuilt its setpoints, and kept its verdict.
- **Fix:** a division is current while its own regions' spans, batteries and added restrictions are unchanged. During a repeated division, the leader starts no command or import step,
  so only the one that is already under way can outdate it again.
- **Cost:** a command may wait for one division, about 100 ms in a region of 600,000. A booking beside a fleet import may be divided three times.
- **Tests:** `BackgroundProjectionTest.acceptsABookingDuringAStreamOfRestrictions` and `dividesABookingAgainIfItsBatteriesAreExcludedMeanwhile`.
