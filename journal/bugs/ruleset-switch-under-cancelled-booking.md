# A switch of algorithm erased the payment for a cancelled booking

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** `gb-balancing/2` billed a cancelled booking at 250 pence. The API accepted `pay-as-instructed/2` for its period,
which was settled at 0.

**Cause.** `RulesetPlanner` looked only at the spans that were still in force.

**Fix.** It also reads the periods that the leader's market ledger marks as covered, which include unapplied acceptances. Under
`/1` every instruction marks its last period, because a later `gb-balancing/1` would bill a replaced one. A first attempt also
refused the upgrade from `/1` to `/2` under open bookings. `BookingUpgradeTest` showed that this is a documented procedure, so it
stays allowed.

**Cost.** A switch away from `gb-balancing` waits for the end of cancelled bookings too.

**Test.** `MarketInputTest.aCancelledBookingFixesTheRulesetThatBillsIt`
