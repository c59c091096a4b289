# A battery that left its region while disconnected ran on (partly open)

- **Found by** a model that fixed missed ceases, and one that read the gateway's sender.
- **Symptom.** A battery was disconnected for 500 ms while its move or retirement took effect. It reconnected, and exported until its lease ended.
- **Cause.** A revocation needs the index of the battery's setpoint, which ended with the session. The new region's setpoints had no row for it.
- **Fix.** A gateway keeps an ended session while its lease may run, and revokes it when the battery returns as moved or retired. For other gateways,
  an arrival causes a re-split of the new region, in which it has 0 W.
- **Failed attempt.** Sending a retired battery the 0 W of its vacated offset stopped it in the simulated cluster, and needs no earlier session. It was undone,
  because a retired battery is promised to get no setpoint.
- **Remains.** At another gateway, a battery that is retired, or moved to a region that never had an instruction, runs until its lease ends.
- **Cost.** One re-split for each region with arrivals, and the memory of ended sessions for one lease.
- **Tests.** `MissedStopTest`. `stopsRetiredBatteryThatReconnectsToAnotherGateway` is expected to fail.
