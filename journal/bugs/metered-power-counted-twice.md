# `metered_w` counted a battery twice after it changed gateway

**Found by** a model that checked clients' histories under faults.

**Symptom.** Ten batteries delivered 80 kW. For about 3 s after they changed gateway, their region showed 160 kW from 20 batteries.

**Cause.** The leader added the gateways' sums, and the previous gateway still counted a battery for up to 6 s.

**Fix.** A gateway also reports which batteries its sums cover, and the parts of those that came online in the last 8 s. The leader subtracts each duplicate, also for `shortfall_w`.

**Failed attempt.** The first version kept the previous gateway's value for up to 6 s, which a model that tested it noticed. A gateway now also lists batteries whose status is overdue, and they count last.

**Rejected without trying.** Not counting a new session for some seconds would show a shortfall that does not exist.

**Cost.** 12 bytes a second for each such battery, and a bitmap for each region whose batteries change.

**Test.** `GatewayDeliveryTest.batteryThatChangesGatewayCountsOnce`.
