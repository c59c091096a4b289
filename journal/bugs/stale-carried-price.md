# A carried price outlasted a newer import after an outage

**Found by.** A model that read the code. The test below reproduced it.

**Symptom.** After a booking in one region, another region's period kept 120 although 150 had been imported for an earlier one, if
no leader ran during the preceding period.

**Cause.** A booking journaled the prices of every region. Only the preceding period's leader refreshed those that the booking had
not fixed.

**Fix.** An instruction journals only the prices of its own regions. Under `/2` it also fixes them, so none can become stale.

**Cost.** Up to one price entry for each region and booked period, in place of one for each period.

**Test.** `MarketLeaderTest.aBookingOfAnotherRegionLeavesNoStalePricesAfterAnOutage`
