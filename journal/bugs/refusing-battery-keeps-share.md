# A battery that refused every setpoint kept its share

**Found by** a model acting as a tester.

**Symptom.** One of six batteries answered each setpoint `expired` or `stale`, as `BatteryClient` does for an inverter that it cannot reach. After 100 s it was still available,
and the region gave 12,500 W of 15,000 W.

**Cause.** A refusal cleared the command, so the monitor saw a released battery that did what it should. `stale` also counted as served.

**Fix.** `REFUSED` is a phase of `SetpointState`. The refused setpoint stays the battery's command until it is superseded or its lease would have ended, so the control loop covers it
as it does a dead inverter. A stale setpoint is sent again at the next status.

Readings alone do not find every such battery: one that serves its home meters more than a tenth of its setpoint, and another may send none. So `BatteryLink` also sums the time spent on
refused and unanswered setpoints since the last applied one, and reports a failure in both directions at 45 s. Time without setpoints, and a gateway's own backlog, do not count.

**Rejected.** Making the battery unavailable after a few refusals. Only a setpoint can show that it works again, and a region without available batteries gets none. That needs a timed retry,
which `not_delivering` already is, and five minutes are too long a penalty for a few seconds.

**Tests.** `CommandStateTest.batteryThatRefusesEverySetpointIsReplaced` and `batteryThatRefusesForHalfAMinuteIsNotLockedOut`.
