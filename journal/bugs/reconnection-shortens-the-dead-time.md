# A reconnection shortened an inverter's dead time

- **Found by:** a model acting as a tester.
- **Symptom:** a hub reconnected 4 s into a dead time of 30 s. Its 12 running batteries became `not_delivering`, and the region fell from 30 kW to 9 kW.
- **Cause:** a battery that began a session without its power got only 22 s, so that a dead one that keeps reconnecting is found. That assumed that 27 s had passed, and counted them again if the gateway was the same.
- **Fix:** it applies only if the level began at least 27 s ago, and replaces the seconds that the gateway has counted.
- **Tried:** removing the rule. A dead battery that reconnects each 30 s then stayed available.
- **Cost:** a dead battery that loses its setpoint at a reconnection is no longer flagged then. Under levels less than 27 s apart, it needs 49 s in one session. Its power is compensated meanwhile.
- **Test:** `ReconnectedInverterTest`.
