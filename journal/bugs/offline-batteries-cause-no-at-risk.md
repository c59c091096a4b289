# A booking became short without an event

- **Found by:** a model acting as a tester.
- **Symptom:** batteries went offline under a booking, and only the schedule's `missing_wh` showed it.
- **Cause:** only instructions, cancellations and restrictions started a check.
- **Fix:** the leader [checks all bookings at intervals](../booking-monitor.md).
- **Tests:** `BookingMonitorTest`, `ReferenceFleetTest`.
