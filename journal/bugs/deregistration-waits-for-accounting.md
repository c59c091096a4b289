# The loss of a site kept the leader from deregistering its gateways

**Found by** `SiteLossBenchmark`, which was written to reproduce a [failed run with 2,000,000 connections](../site-loss.md#2000000-connections-a-failure) on one machine.

**Symptom.** With the leader's site lost, 2,019 to 2,581 of about 2,600 instructions took over 500 ms. Abandoning the silent gateways took 680 ms of each second on the node thread, in tasks of up to 918 ms.

**Cause.** A silent gateway's unconfirmed setpoints must precede its deregistration in the journal. The leader appended one bounded entry of records in each tick, and deregistered only when none
was left. Meanwhile it marked every open delivery again, for each silent gateway and in each tick. Longer ticks drained less, each instruction added a delivery, and every acknowledgement waited for the lost gateways.

**Fix.** The tick that detects the silence appends all records, in bounded entries, and then the deregistrations. It reads each roster once for all open deliveries.

**Measured.** A prototype with this fix and four smaller ones had no instruction over 500 ms with the leader's site lost, and 1 and 42 with another site lost.
The committed fix lacks two of the four, longer slices for reports and lookups and caches of telemetry and host clocks. **It has not been measured on an idle machine, and no change has been measured alone.**
One run before it and one after, on a machine that other builds overloaded, had 260 and 356 of 2,410 instructions over 500 ms, which shows nothing.

**Test.** `GatewayLossTest.deregistrationDoesNotWaitForABacklogOfDeliveryRecords`. Before the fix, its acknowledgement waited 251 ms. It uses a backlog of bytes, because the simulation has no cost for computation.
