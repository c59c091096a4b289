# An opt-out released its batteries hours before its start

- **Found by:** a model acting as a tester.
- **Symptom:** during a two-hour level of 0 W, an opt-out from an hour later gave 8,000 W at once. A battery at its storm reserve discharged again.
- **Cause:** setpoints obey every restriction that overlaps them. `SetpointLimits.shortenLevel` kept the whole profile if twice the level fitted under those restrictions, which 0 W always does.
  That test knew nothing of homes or reserves. An instruction that was accepted after the opt-out had the same fault, because its own setpoints cover its whole span.
- **Fix:** a re-split always ends before the region's next restriction. The leader also replaces setpoints that release a battery earlier than a re-split would.
- **Second fix:** a model that tested the first found that an outage of 8 s at an opt-out's start now stopped the whole region, whose setpoints all ended there. If the other batteries have twice the power
  for the level and the released homes, the setpoints are extended 16 s before their end, which covers a default lease. The restriction then acts 17 s early instead of 6 s.
- **Cost:** one re-split for each distinct start of a restriction during an instruction, and at most one in 3 s for a region.
- **Test:** `RestrictionTest.holdsABatteryUntilShortlyBeforeItsOptOut`, `holdsHomesThatNoOtherBatteryCouldOffsetUntilTheLastSeconds` and `keepsOtherBatteriesRunningThroughAShortOutageAtTheStartOfAnOptOut`.
