# A cancelled booking lost its status too soon

- **Found by** a model that read the event store. A test of the store confirmed it.
- **Symptom.** A booking that was cancelled 23 hours after its acceptance, and before its start, was forgotten within the next 24 hours.
- **Cause.** An empty span counted as having ended at time 0.
- **Fix.** It ends with the entry that removed it. This keeps such a booking for up to 48 hours longer.
- **Test.** `BookingRetentionTest.keepsBookingUntilOneDayAfterItsCancellation`.
