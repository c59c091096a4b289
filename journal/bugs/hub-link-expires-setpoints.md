# A hub on a 1 or 2 Mbit/s link delivered nothing, and stayed offered

**Found by** a model acting as a tester, with a `BatteryClient` hub of 300 batteries behind a proxy of limited bandwidth.

## The downlink

**Symptom.** At 2 Mbit/s, 0 W of 900 kW. The batteries alternated between `slow_link` and available.

**Cause.** All setpoints left in one packet, which took 350 ms and so outlasted their deadline. A short probe then cleared `slow_link`.

**Fix.** [A window for each connection](../connection-window.md).

**Tests.** `SlowConnectionTest.slowHubGetsEverySetpointAtAThirdOfItsRate`, `slowHubServesAllItsBatteriesWhileInstructionsExceedItsRate` and `hubRegainsItsRateOnceItsLinkIsFastAgain`.

## The uplink

**Symptom.** At 1 Mbit/s, only the first instruction was applied.

**Cause.** A report took 140 ms to upload, so every deadline was that much early in the battery's uptime. The window covered only the round trip of a short confirmation.

**Fix.** An expiry that is answered before its deadline shows such a lag. The link's window then grows by an allowance, which doubles and adds the time that was left, and which falls by 1 ms for each
applied setpoint. Every deadline stays within the grant. A lag that no window covers, above about 190 ms, is [reported as a failure](refusing-battery-keeps-share.md) after 45 s.
`BatteryClient` also sends a large hub's statuses in a message of their own. They are shorter than the answers to the hub's probes, so any link that is not `slow_link` carries them in time.

**Rejected.** Moving the uptime mapping forward on such an expiry. A battery also answers `expired` when its inverter is unreachable, and a mapping that is ahead lets a setpoint start after its deadline, against P2.

**Tests.** `SlowConnectionTest.setpointsAllowForTheUploadTimeOfStatuses` and `batteryWhoseUploadTimeExceedsEveryWindowIsReportedAsFailed`.
