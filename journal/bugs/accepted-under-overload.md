# Instructions were accepted while no setpoint could be sent

**Found by.** The benchmark's history check.

**Symptom.** At `f03b770` on three shared CPUs, 2,000 of 2,000 instructions were accepted, with 26 `P1_UNSENT` violations and a wait of 12 s for a setpoint.

**Command.** `bin/rubicell bench --workload stress --batteries-per-connection 1000 --instructions-per-minute 6000 --no-link-delay --seed 1 --duration-s 20 --period-s 10`

**Cause.** [Five wrong decisions](overloaded-gateway-sends-nothing.md) stopped overloaded gateways from sending. The leader counted their batteries as capacity for 6 s, although no other gateway could take them.

**Fix.** Besides those five, the leader refuses immediate power once no gateway has had usable grants for 2 s. One working gateway, even an empty one, prevents that, so a single fault causes no refusal.

**Rejected without trying.** An `overloaded` refusal by the api node would also hold up exclusions, resubmissions, and a cease that names the refused instruction.

**Result.** Two runs before the fixes had 34 violations and 150 refusals respectively, and applied 51% and 36% of the setpoints that batteries received. One run after them had neither, and applied 91%. Its longest wait of a single battery was still 11 s.

**Cost.** Refusals start 2 s after the failure of all gateways, instead of 6 s. In between, `/v1/regions` still shows their capacity.

**Test.** `UnsentInstructionTest.refusesOnlyImmediatePowerWhileNoGatewayCanSend`.

## The 2 s were 20 ticks

A model that confined all servers to one CPU saw 102 instructions accepted while no gateway had a grant, in one of two runs. Each tick counted as 100 ms, however late it was.
`StallDetector` now counts elapsed time, once for all gateways. Giving elapsed time to each gateway's own detectors was rejected by argument: one late tick would
deprioritize the whole fleet, and the availability entries would load the leader further. Those detectors still count ticks.

**Tests.** `GatewayOutageTest.starvedLeaderRefusesPowerAfterTwoSecondsWithoutAGrant` and `singlePauseOfTheReplicasCausesNoRefusal`.
