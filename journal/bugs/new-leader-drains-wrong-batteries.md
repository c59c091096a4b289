# A new leader drained the batteries that a later booking needed

- **Found by** `RandomBookingTest`, with a change of leader during a sold-out schedule.
- **Symptom.** With every battery at the lower end of its charge level, 1 schedule in 40 delivered 76% of a booking.
- **Cause.** Only the leader followed each battery's energy within its level. Its successor started from the journaled levels, which show a whole level less as soon as a battery leaves one.
- **Fix.** The estimate is [replicated state](../booked-energy.md): `ChargeLedger`.
- **Tests.** `RandomBookingTest.deliversEveryAcceptedBookingAfterAChangeOfLeader`.
