# A retired battery ran on at another gateway

- **Found by** a model that tested the stops of moved and retired batteries.
- **Symptom.** A battery lost its connection just before its retirement took effect, and returned to another gateway. It ran for up to 15 s, beside its replacement.
- **Cause.** A revocation must name the battery's setpoint, which only the gateway that sent it knows. A retired battery gets no setpoint of 0 W.
- **Fix.** Gateways know a retirement from the time at which it is journaled, and end every later lease 0.5 s after it. The battery stops by itself, even if it never returns.
  The margin keeps the conversion to the battery's uptime, which errs early, from stopping a connected battery before its time.
- **Cost.** None.
- **Remained.** A retirement that is requested after the battery's last renewal, and so in the last 15 s of a period, comes too late for its lease. A battery that moves
  into a region that never had an instruction has no entry from which to get 0 W. Either stops at its first gateway, or when its lease ends.
- **Rejected without trying.** Ending leases at a planned move too. Gateways would need every enrolment of a move when it is planned and again if it is undone, and they drop
  the sessions of all beyond 50,000. Revoking guessed indexes cannot be complete, because a battery keeps its index through any number of re-splits.
- **Tests.** `MissedStopTest.stopsRetiredBatteryThatReconnectsToAnotherGateway`.

## A retirement in a period's last 15 s (fixed unless a gateway restarts)

- **Fix.** A gateway that learns of such a retirement sends its peers the battery's boot id and setpoint indexes (`RetiringLeases`). A peer keeps them for one lease, and revokes
  them once the battery is retired. `departed-battery-runs-on.md` has the fix for the move.
- **Cost.** One new message in format version 5, sent only for those retirements. A gateway of an earlier release does not get it.
- **Remains.** The indexes are only in gateways' memory. They are missing if the first gateway fails before the retirement is requested, or the second one restarts after it.
- **Rejected without trying.** The leader could derive the indexes from delivery records. That needs 8 bytes for each battery in the replicated state, written at every record, and a gateway
  that fails reports no result for its last second. A setpoint of 0 W would need no index, but a retired battery is promised to get none.
- **Tests.** `stopsBatteryThatMissedItsRetirementAndReconnectsToARunningGateway` and `batteryRunsAtAnotherGatewayUntilItsRetirement`.
  `leaseStopsBatteryThatMissedItsRetirementAndAGatewayRestart` checks the bound of the rest.

## Why the rest is a limit

The battery holds a lease that was given before anyone knew of the retirement, and it is disconnected. If it stays so, no message can stop it, and it runs until that lease ends. A reconnection after a gateway's restart has the same
bound. Only postponing the retirement by a period would remove that overrun of at most 15 s. The battery would then be dispatched for 30 more minutes, against the promise that it retires from the next period.
