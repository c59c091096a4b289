# A starved gateway counted batteries that had left it

**Found by** the history checker, with a gateway that ran for under 1% of the time.

**Symptom.** `/v1/regions` gave a `reporting_count` of 25 in a region of 20, and a `metered_w` beyond any sum of readings.

**Cause.** The leader counts a battery once only if at most one gateway calls it steady. A gateway's totals covered ten ticks, however long those took, and a reading counted as fresh when it was read from the socket.

**Fix.** Totals are collected again once their interval has lasted 2.5 s. A battery whose latest reading describes a second over 4 s ago is not steady.

**Tests.** `GatewayDeliveryTest.batteryThatLeavesAStarvedGatewayCountsOnce`.
