# A battery that reconnected after a cease kept exporting

**Found by** a model that tested the documented limits on a running cluster.

**Symptom.** Hubs lost their links for 2.5 s, during which a cease and a cancellation were acknowledged. After reconnecting, their
batteries exported for a further 12 s, until their leases ended.

**Cause.** A stop's setpoints last 1 s, after which the gateway has nothing to send. It can revoke only a setpoint whose index it knows, and
readings do not give that index.

**Fix.** The gateway reports a battery that may still run after the region's setpoints have ended, and the leader journals a re-split of 0 W.
Such requests end one lease after the last other entry of the region, or after the session's start.

**Rejected without trying.** The gateway could send 0 W under the ended entry's index. That entry may hold another power for the battery, and its delivery
record is final, so the journal would contradict the battery's history.

**Cost.** At most one small entry a second for a region, and a component in `GatewayReport`. The stop's setpoints count in the `delivery` of the region's last instruction.

**Not covered.** A battery that is retired, or moved to a region that has never had an instruction, while it is disconnected runs until its lease ends. `departed-battery-runs-on.md` continues this.

**Test.** `MissedStopTest.stopsBatteryThatReconnectsAfterTheNewerInstructionHasEnded`.
