# A ramp through 0 W over several regions was accepted without the energy for it

- **Found by** a model that tested bookings on real processes. It was a regression of [ramp-through-zero-refused.md](ramp-through-zero-refused.md).
- **Symptom.** With one region 3/4 charged and another 1/4, an accepted ramp from export to import showed `missing_wh` at once, and missed 52% of its energy.
- **Cause.** Each direction is divided by its own capacities, so a region's level passes 0 W at another time than the profile. Its energy was counted only until the profile's crossing.
- **Fix.** `RegionShares` checks each region's level against its capacity for that level's own duration. If one does not fit, it divides again and counts the whole ramp
  in each direction, which bounds any shares. Bookings and immediate instructions share that code.
- **Rejected.** Equal shares for both directions would refuse a short ramp over a full and an empty region, which is feasible.
- **Regression, never released.** The check first read each region's level at the profile's peak. Rounding can give a region 1 W more at a lower point, which then exceeded its capacity and stopped the leader.
  A second tester found that. The check now uses each level's own peak (`SplitterTest.splitsRampThroughZeroAtTheLimitOfItsRegions`).
- **Cost.** Such a profile computes capacities up to three times. Its `available_w` is the better of the two divisions, and a third might allow more.
- **Remains.** Regions with unequal shares still move power against each other near the crossing. An entry has only the operator's points (`EnergyProjectionTest.rampThroughZeroMovesNoPowerBetweenRegions`, expected to fail).
- **Test.** `EnergyProjectionTest.rampThroughZeroFitsTheEnergyOfEachRegion`. `RandomAcceptanceTest` submits random profiles to random fleets; 300 seeds found nothing further.
