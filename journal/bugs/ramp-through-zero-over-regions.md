# A ramp through 0 W over several regions was accepted without the energy for it

- **Found by** a model that tested bookings on real processes. It was a regression of [ramp-through-zero-refused.md](ramp-through-zero-refused.md).
- **Symptom.** With one region 3/4 charged and another 1/4, an accepted ramp from export to import showed `missing_wh` at once, and missed 52% of its energy.
- **Cause.** Each direction is divided by its own capacities, so a region's level passes 0 W at another time than the profile. Its energy was counted only until the profile's crossing.
- **First fix.** `RegionShares` checked each region's level against its capacity for that level's own duration. If one did not fit, it divided again and counted the whole ramp
  in each direction, which bounds any shares. Bookings and immediate instructions share that code.
- **Rejected.** Equal shares for both directions would refuse a short ramp over a full and an empty region, which is feasible.
- **Regression, never released.** The check first read each region's level at the profile's peak. Rounding can give a region 1 W more at a lower point, which then exceeded its capacity and stopped the leader.
  A second tester found that. The check then used each level's own peak (`SplitterTest.splitsRampThroughZeroAtTheLimitOfItsRegions`).
- **What remained.** Regions with unequal shares moved power against each other near the crossing, and `available_w` could be below what was then accepted, because the check was not linear in the power.
- **Fix.** Equal shares come first: each region can take the smaller of its parts of the two peaks. Only if those fall short are the directions divided separately, counting the whole ramp.
  Both rules are linear, so `available_w` is exact, and the check of each region's level is gone. A ramp that fitted only by that check is now refused, unless it gets a point at 0 W.
- **Limit.** With separate shares, regions still work against each other near the crossing. An entry has only the operator's points, and a full and an empty region have no common share.
- **Test.** `EnergyProjectionTest.rampThroughZeroFitsTheEnergyOfEachRegion`, `rampThroughZeroMovesNoPowerBetweenRegions` and `refusalOfRampThroughZeroNamesTheGreatestAcceptedPower`. `RandomAcceptanceTest` submits random profiles to random fleets; 300 seeds found nothing further.
