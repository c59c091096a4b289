# Fleet changes delayed every booking at a period's start

- **Found by** a model that tested dispatch.
- **Symptom.** After 600 single retirements in a third region, a booking at the period's start began 11.9 s late, and a booked cease 1.2 s late.
- **Cause.** One change took effect at each entry, an idle leader appended one entry every 20 ms, and no booking started in any
  region while a change was due.
- **Fix.** Changes of about 50,000 batteries take effect at one entry, and the leader appends the next as soon as that is applied.
  Only regions that a battery leaves or joins wait. Region offsets depend on this rule, so it starts at a new entry, type 46, which
  the leader appends when a change is first planned. Older journals replay as before.
- **Rejected.** Appending one entry for each change at once needs no new type. Gateways are told of at most 256 changes, and drop
  all their sessions beyond that.
- **Cost.** An entry type and a snapshot field in format version 3. Verifiers do not decode it. The simulation's `FleetModel` follows the new rule.
- **Tests.** `PeriodStartTest.startsABookingOnTimeAfterManyRetirements` and `keepsTheOffsetsOfAJournalWithoutBatching`.
