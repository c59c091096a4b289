# Booked ceases could add spans without a limit

- **Found by:** a model that read the code.
- **Symptom:** ceases with increasing `start_at` each left a span, beyond the limit of open spans.
- **Cause:** a cease was exempt from every limit.
- **Fix:** a booked cease that has nothing to stop is limited like a booking. Any other is still always accepted, and cannot be repeated with a later start, since it leaves nothing after its own.
- **Tests:** `BookingTest.fullScheduleRefusesOnlyABookedCeaseThatHasNothingToStop`.
