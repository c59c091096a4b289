# An opt-out released its batteries hours before its start

- **Found by:** a model acting as a tester.
- **Symptom:** during a two-hour level of 0 W, an opt-out from an hour later gave 8,000 W at once. A battery at its storm reserve discharged again.
- **Cause:** setpoints obey every restriction that overlaps them. `SetpointLimits.shortenLevel` kept the whole profile if twice the level fitted under those restrictions, which 0 W always does.
  That test knew nothing of homes or reserves. An instruction that was accepted after the opt-out had the same fault, because its own setpoints cover its whole span.
- **Fix:** a re-split always ends before the region's next restriction. The leader also replaces setpoints that release a battery earlier than a re-split would.
- **Cost:** one re-split for each distinct start of a restriction during an instruction, and at most one in 3 s for a region.
- **Test:** `RestrictionTest.holdsABatteryUntilShortlyBeforeItsOptOut`.
