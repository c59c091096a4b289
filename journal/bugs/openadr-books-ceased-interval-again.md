# OpenADR booked a ceased interval again

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** 25 hours after the operator had ceased a booking, a new instance booked it again.
- **Cause:** the adapter is stateless, and learns of an override from its earlier id's outcome. That was dropped 24 hours after the removal, but intervals are booked 47 hours ahead.
- **Fix:** `EventStore` keeps a removed booking until its time has passed. Nothing else bounds their number, so they get a sixteenth of the store: about 300,000, against 32,000 for two days of half hours in 330 regions. Beyond that, the newest are dropped as before.
- **Tests:** `BookingRetentionTest.keepsARemovedBookingUntilItsTimeHasPassed`. `keepsBookingUntilOneDayAfterItsCancellation` had asserted the old rule for a distant booking, and now has a near one.
