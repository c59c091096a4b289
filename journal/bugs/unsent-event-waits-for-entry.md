# An `unsent` event waited for the next entry

- **Found by** a model that checked clients' histories.
- **Symptom.** Two bookings that never started had no event 7 and 11 s after their ends.
- **Cause.** A missed span is noticed, and an event added, only when an entry is applied. An idle journal may have none until the next seal.
- **Fix.** The leader appends an empty entry when a report is due and the journal has been idle for one tick.
- **Cost.** That entry.
- **Test.** `BookingStartTest.reportsAMissedBookingInAnIdleJournal`.
