# A stream of cancellations stopped booking starts in every region

- **Found by** a model that checked clients' histories under faults.
- **Symptom.** With 2,000 cancellations a minute and 30 ms of delay between replicas, none of eight bookings in other regions
  started, and an excluded battery ran for 38 s more.
- **Cause.** The leader read levels from the applied schedule, so it skipped a region while any entry that might change that
  schedule was unapplied. A cancellation counted for all regions, and a booking for tomorrow counted for its own. Overlapping
  commits kept that condition true without bound.
- **Fix.** Re-splits read the schedule as of the last appended entry, which decisions already used. They wait only for unapplied
  setpoints of their own region. Repeated cancellations of one instruction each wrote a stop while the previous stop was
  unapplied, which blocked the region in the same way; only the first does now.
- **Cost.** None found.
- **Test.** `BookingStartTest`.
