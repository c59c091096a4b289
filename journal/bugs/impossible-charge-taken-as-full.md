# An impossible state of charge was taken as full

**Found by** a model that collected the open findings of the journal and the tests.

**Symptom.** A battery of 16,000 Wh that reported a `soc_wh` of 1,000,000 was journaled at the highest charge level, and so offered energy that it might not have.

**Cause.** The charge level was clamped, whatever the value.

**Fix.** Above 125% of the rated capacity, the battery is `not_delivering`, without capacity in either direction, until it reports a possible value. Its readings still count.
The limit is a judgement: it is above a new battery's margin, and far below an error of units.

**Cost.** A battery that is enrolled with under 80% of its real capacity is not dispatched while it is that full.

**Test.** `GatewayDeliveryTest.chargeFarAboveTheCapacityIsNoCapacity`.
