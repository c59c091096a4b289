# A discarded instruction ended later bookings

- **Symptom:** under `gb-balancing/2`, `restore --accept-gaps` replaced a discarded instruction with a cease, which ended every later booking of its regions.
- **Cause:** the replacement must make the same cuts and must not be paid. 0 W for the same span is paid for its difference from the baseline, and the only
  unpaid entry was a cease, whose cut has no end. An earlier fix searched for an equivalent among a cease, nothing, and 0 W for 1 ms, and sometimes found none.
  Under `pay-as-instructed/4` every cluster would have had the problem.
- **Fix:** the entry has `is_placeholder`, and its spans are unpaid. The search, and the editor's copy of the schedule, are deleted. Both verifiers allow the
  flag only at 0 W and with a restore's id, so it cannot hide an operator's instruction, whose receipt names its id.
- **Not chosen:** inferring the flag from the id, which would change the state of journals that earlier restores wrote; an entry type that only cuts, which
  also needs setpoints to stop the batteries.
- **Remains:** prices that were in the gap are gone, so the earlier ones apply. That is a documented limit, and the report lists the instructions.
- **Tests:** `RestoreGapSpansTest.makesTheSameCutsWithAnUnpaidPlaceholderUnderGbBalancing` includes the case that was expected to fail.
  `BookingAuditTest.billsZeroWattsAgainstTheBaselineUnlessARestoreWroteThem` runs both verifiers.
