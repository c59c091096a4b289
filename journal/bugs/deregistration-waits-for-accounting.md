# The loss of a site kept the leader from deregistering its gateways

**Found by** `SiteLossBenchmark`, now part of `LeaderBenchmark`, which was written to reproduce a [failed run with 2,000,000 connections](../site-loss.md#2000000-connections-a-failure) on one machine.

**Symptom.** With the leader's site lost, 2,019 to 2,581 of about 2,600 instructions took over 500 ms. Abandoning the silent gateways took 680 ms of each second on the node thread, in tasks of up to 918 ms.

**Cause.** A silent gateway's unconfirmed setpoints must precede its deregistration in the journal. The leader appended one bounded entry of records in each tick, and deregistered only when none
was left. Meanwhile it marked every open delivery again, for each silent gateway and in each tick. Longer ticks drained less, each instruction added a delivery, and every acknowledgement waited for the lost gateways.

**First fix.** The tick that detects the silence appended all records, in bounded entries, and then the deregistrations. It read each roster once for all open deliveries.
With the leader's site lost, one run with 40 regions and one with 330 then had no instruction over 500 ms; the longest took 381 and 300 ms. The node thread was still 85% and 92% busy.

That fix had a fault of its own. A backlog of over 32 MB lost no outcome, but filled the journal's window, so the leader admitted no instruction until it had drained.

**Fix.** A silent gateway stops getting grants and updates at once, so its backlog is final. [The worker](../leader-thread.md#reports-as-changes-and-a-worker) computes it once, and the leader appends it
one entry at a time, with the deregistrations last. Nothing waits for those, because the leader's barrier already ignores a gateway whose grants have expired.

**Tests.** In `GatewayLossTest`, `deregistrationDoesNotWaitForABacklogOfDeliveryRecords` waited 251 ms before the first fix.
`backlogOfRecordsLosesNoOutcomeAndLeavesRoomForInstructions` found the journal `OVERLOADED` before the second. The seeded bug `silent-gateway-abandoned-in-each-tick` has the shape of the livelock.
