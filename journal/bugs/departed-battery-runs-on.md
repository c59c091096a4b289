# A battery that left its region while disconnected ran on (partly open)

- **Found by** a model that fixed missed ceases, and one that read the gateway's sender.
- **Symptom.** A battery was disconnected for 500 ms while its move or retirement took effect. It reconnected, and exported until its lease ended.
- **Cause.** A revocation needs the index of the battery's setpoint, which ended with the session. The new region's setpoints had no row for it.
- **Fix.** A gateway keeps an ended session while its lease may run, and revokes it when the battery returns as moved or retired. For other gateways,
  an arrival causes a re-split of the new region, in which it has 0 W.
- **Failed attempt.** Sending a retired battery the 0 W of its vacated offset stopped it in the simulated cluster, and needs no earlier session. It was undone,
  because a retired battery is promised to get no setpoint.
- **Remained.** At another gateway, a battery that was retired, or moved to a region that never had an instruction, ran until its lease ended.
- **Cost.** One re-split for each region with arrivals, and the memory of ended sessions for one lease.
- **Tests.** `MissedStopTest`. `retired-battery-runs-at-another-gateway.md` continues the retirement.

## A move into a region that never had an instruction (fixed)

- **Cause.** A re-split belongs to an instruction, so such a region had no entry from which the battery could get 0 W.
- **Fix.** When the first battery arrives, the leader journals a re-split of 0 W with `instruction_index` 0. From then on the region is like one whose instruction has ended,
  and a battery that returns later causes a further stop. Released replicas and gateways apply that entry unchanged, so no format changed.
- **Rejected without trying.** The 0 W of the vacated offset needs the former region and offset, which no state holds, and contradicts that entry's delivery record.
- **Cost.** One entry for such a region. A battery that reconnects within 1 s of it gets a setpoint of 0 W even if it is idle.
- **Test.** `MissedStopTest.stopsBatteryThatMovedIntoAnUninstructedRegionAndReconnectsToAnotherGateway`.

## A second session hid the first one's lease (fixed)

- **Found by** a model that read `GatewayDelivery.detach`. A test in the simulated cluster confirmed it.
- **Symptom.** A battery reconnected, received none of that session's setpoints, was disconnected and retired. At the same gateway, it then ran until its lease ended.
- **Cause.** The gateway kept only a battery's last ended session.
- **Fix.** `EndedSessionLeases` keeps the setpoint indexes of every ended session for one lease, and all are revoked.
- **Cost.** Less memory than the sessions took. Each needless revocation is one record.
- **Test.** `MissedStopTest.revokesTheLeaseOfAnEarlierSessionWhenTheLastOneConfirmedNothing`.
