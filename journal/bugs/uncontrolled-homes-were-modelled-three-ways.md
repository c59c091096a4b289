# Offers, risks and regional levels disagreed about homes that take no setpoint

- **Found by:** two models acting as testers.
- **Symptoms:**
  - 50,000 W of import was offered and 35,000 W delivered, if an opt-out started 10 s into the span.
  - An opt-out left an import booking 30% short, without `at_risk`.
  - A region whose homes had all opted out, or were excluded, got a level of 0 W. The fleet exceeded its instruction, and the region was charged.
  - An offer sold energy that an imported baseline put into excluded batteries, and 68% was delivered.
- **Cause:** only offers knew of such homes, as a share of the baseline in the span's first millisecond, and they clamped each bound at 0 W. The projection knew nothing of them.
- **Fix:** `UncontrolledOutput` sums the journaled own use of the batteries that are unavailable, excluded or opted out in the span. Offers, capacities, the division among regions and the projection all convert
  between levels and battery power with it. A range need not contain 0 W. The projection's baseline leaves those homes out.
- **Second fix:** a model that tested the first found that a region whose batteries were switched off was offered at its homes' last use, and that a healthy region then imported under an export instruction.
  Offline homes no longer count towards a level (`OfflineHomesTest`). So a wholly offline region gets 0 W, even if only its link is lost.
  It also found that batteries which had never connected took a share of an imported baseline, so a feasible booking was refused. An offline battery without a known own use now has no share.
- **Choices:** their output never raises an offer above the batteries' own power, because it may end. A ramp may pass through levels that they rule out; refusing it would refuse every ramp from 0 W in a full region with one excluded home.
- **Cost:** a hold of 0 W is refused where no battery can offset those homes. An imported baseline counts by its mean over the span, and in equal shares.
- **Still open:** the projection divides the controlled homes' baseline by power limits, although each home drains its own battery. Its rows group batteries without regard to own use.
- **Tests:** `HomeBaselineTest.deductsTheHomeOfAnOptOutThatStartsWithinTheSpan`, `reportsABookingThatTheHomeOfAnOptOutLeavesShort`, `givesARegionWithoutControlTheLevelOfItsHomes` and `countsOnlyTheAvailableBatteriesShareOfAnImportedBaseline`.
