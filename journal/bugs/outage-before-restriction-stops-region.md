# A short outage before a restriction stopped the whole region

- **Found by:** a model acting as a tester.
- **Symptom:** dispatch failed 7 s before an opt-out, and all batteries stopped a second before it.
- **Cause:** all of a region's setpoints share their points, so they end before a restriction that some of them would break. They were extended a lease ahead only if the others had twice the power that was needed.
- **Fix:** they are extended that early whenever the others can deliver the level. What remains is a level that the restriction leaves short anyway. Its restricted batteries must either stop a lease early, or run on setpoints that end at the start; the second loses power only if an outage covers the 5 s before that end.
- **Tests:** `RestrictionTest.keepsOtherBatteriesRunningThroughAShortOutageAtTheStartOfAnOptOut` with 35,000 W.
