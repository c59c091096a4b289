# A booking emptied some batteries early, and ended below its level

- **Found by** a model that tested bookings on real processes.
- **Symptom.** 16 equal batteries had 3,100 Wh each for a booking that needed 3,053 Wh of each. It ended at a third of its level.
- **Cause.** Their charge level showed only 3,000 Wh, so the starting re-split counted one level more for each. It then ran 12 batteries at the power for 4,000 Wh. When those were empty, the others lacked the power.
- **First fix.** A starting re-split counted only as much of the uncertain energy as its level needed, and the same part of it for every battery.
- **Fix.** Such a booking now gets [the longest time to go first](../booked-energy.md), which made that special case unnecessary.
- **Cost.** Such a start sends a setpoint to every battery that has energy.
- **Test.** `EnergyProjectionTest.bookingThatNeedsThePresentChargeLevelDrainsNoBatteryEarly`.
