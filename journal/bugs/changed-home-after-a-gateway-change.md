# A home that changed during a change of gateway kept its former use

- **Found by:** a model acting as a tester, once. Another model reproduced it in simulated time.
- **Symptom:** 20 homes rose from 800 W to 1,800 W 2 s before their gateway restarted. A level of 8 kW gave 17 kW for over 30 s.
- **Cause:** an output unlike the journaled own use may be a late response to the former gateway's setpoint, so the new gateway waited for the longest response time.
- **Fix:** it waits only if the battery still names an instruction, or the region's level is under 49 s old. Otherwise the home is known after about 8 s.
- **Limit:** under a newer level, the two cannot be told apart; see [control-loop.md](../control-loop.md#what-readings-cannot-show).
- **Cost:** an inverter with a dead time of over 8 s that a rotation has just released is taken for a home until it responds.
- **Tests:** `ReconnectedInverterTest.findsHomesThatChangedDuringAChangeOfGateway` and `findsSuchHomesAfterTheLongestDeadTimeIfTheLevelIsNew`.
