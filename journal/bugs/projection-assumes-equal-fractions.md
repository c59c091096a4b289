# A later booking is offered the power of batteries that an earlier one drains

- **Found by** a model that compared random booking schedules with its own estimate of delivery. A test in a simulated cluster confirmed it. **It is open**, and format version 4 has it too.
- **Symptom.** A region has five batteries of 5 kW and 16 kWh, and five of 1 kW and 160 kWh. After a booking of all 30 kW for 2.5 hours, the next hour is offered 30 kW again. About 12.5 kW remain.
  In the tester's random fleets, whose ratios of power to energy differed widely, 177 of 864 schedules were estimated to deliver under 95%.
- **Cause.** The projection assumes that all batteries discharge by the same fraction. A level near the region's power limit drains those with little energy for their power sooner.
- **No fix was tried.** It needs a projection for each class of batteries. [One for each charge level](projection-ignores-power.md), which is coarser, delayed acknowledgements by seconds.
- **Test.** `EnergyProjectionTest.offersNoPowerOfSmallBatteriesThatAnEarlierBookingDrains` is expected to fail.
