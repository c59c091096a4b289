# A later booking was offered the power of batteries that an earlier one drains

- **Found by** a model that compared random booking schedules with its own estimate of delivery. A test in a simulated cluster confirmed it.
- **Symptom.** A region has five batteries of 5 kW and 16 kWh, and five of 1 kW and 160 kWh. After a booking of all 30 kW for 2.5 hours, the next hour was offered 30 kW again. About 12.5 kW remain.
  In the tester's random fleets, whose ratios of power to energy differed widely, 177 of 864 schedules were estimated to deliver under 95%.
- **Cause.** The projection knew only a region's sums, and assumed that all batteries discharge by the same fraction. A level near the region's power limit drains those with little energy for their power sooner.
- **Fix.** It [follows a histogram by time to go](../booked-energy.md), and re-splits follow the same order. That also fixed [hidden missing power](projection-ignores-power.md) and [a reserve that cancelled others' import](import-into-reserve-is-booked.md).
- **Tests.** `EnergyProjectionTest.offersNoPowerOfSmallBatteriesThatAnEarlierBookingDrains` and `RandomBookingTest`.
