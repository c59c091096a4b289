# The projection counted a booked import for which the batteries lacked the power

- **Found by** a model that tested bookings on real processes.
- **Symptom.** An import was booked at the rating of four batteries, and two went offline. All of its energy was still offered for a later export, which then fell short.
- **Cause.** The projection limited a level only by energy.
- **Fix.** `Storage` also sums the batteries' power limits. What a level has above them stays booked, but the other direction cannot use it.
- **Failed attempt.** Moving only the energy within the limits, and counting the rest as missing. A second tester found that a declared limit of a few seconds then let another booking take an accepted export's energy.
- **Remains.** A booking that lacks only power shows no `missing_wh` itself. A later one that depends on it does.
- **Incomplete at first.** The second tester added two full batteries, whose limits hid the missing power: 103,200 W were accepted instead of 60,000 W, and 66% was delivered.
  A region now keeps its sums for each charge level, and each level's limits count only as far as its projected energy or room sustains them. That costs up to 16 steps for each projected ramp.
  That tester also read that a battery that moves took the energy above its limits along as usable. `addArrival` now carries its share of the excess (`BookedEnergyTest.movedBatteriesBringNoImportAboveTheirPowerLimits`; shown in simulation only).
- **Open.** Batteries at one charge level are still summed, so small ones with a high rating can hide missing power (`smallBatteriesAtTheSameChargeLevelHideNoMissingPower`, expected to fail).
  After a planned move or retirement in a region, only the region's sum is known, as before (`fullBatteriesHideNoMissingPowerAfterAPlannedRetirement`, expected to fail). An exact sum would visit every class of batteries for each ramp, in each step of a bisection; that was not tried.
- **Test.** `EnergyProjectionTest.countsNoImportBeyondThePowerOfTheRemainingBatteries`, `countsNoImportPowerOfBatteriesThatLackFreeCapacity`, `countsImportPowerOfFullBatteriesAfterABookedExport` and `declaredLimitReleasesNoBookedEnergy`.
