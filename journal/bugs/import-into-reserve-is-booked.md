# An import that only refilled the owner's reserve was booked for export

- **Found by** a model that tested bookings on real processes.
- **Symptom.** Four batteries with a reserve of 500 Wh held 250 Wh. After a booked import of 200 Wh each, an export was offered and accepted. It delivered nothing, and was charged as non-delivery.
- **Cause.** The journal's lowest charge level also stands for any charge below the reserve, and its highest for any above the capacity. The projection took each for one sixteenth.
- **Fix.** Each gateway reports by how much a region's available batteries are below their reserves, and above their capacities. The projection adds those sums to its thresholds.
- **Rejected.** Assuming that every battery at the lowest level lacks its whole reserve needs no message. But a fleet that rests at a reserve of 20% would be offered about a third less after a booked charge.
- **Cost.** Two components of `GatewayReport` in format version 5. An older gateway reports 0.
- **Remains.** The sums are not journaled, so a new leader lacks them until the gateways' first reports. They include excluded batteries, and stay with the present region of a battery that will move.
- **Regression.** A second tester found that a large battery far below its reserve cancels an import that others take, even if it is excluded or can hardly import: 2,500 W were offered instead of 20,000 W.
- **Failed attempt.** The thresholds took no more of a ramp than the power limits of the batteries at the last charge level allow. A third tester found that the rest of a short import then lifted the empty batteries
  in the projection: 20,000 W were accepted and half was delivered. It was undone (`offersNoPowerOfBatteriesThatAShortImportLeavesEmpty`).
- **Second fix.** The [projection by time to go](../booked-energy.md) gives the reported sum to the batteries at the lowest level, pro rata to their reserves and at most those.
  Each must import its own part. `reserveTakesNoMoreThanItsBatteryCanImport` and `excludedReserveTakesNoImportFromBatteriesAtTheLowestLevel` test that.
- **Tests.** `EnergyProjectionTest.offersNoImportThatRefillsTheReserve` and `offersNoRoomThatAChargeAboveTheCapacityTakes`.
