# The projection counted a booked import for which the batteries lacked the power

- **Found by** a model that tested bookings on real processes.
- **Symptom.** An import was booked at the rating of four batteries, and two went offline. All of its energy was still offered for a later export, which then fell short.
- **Cause.** The projection limited a level only by energy.
- **First fix.** The projection also summed the batteries' power limits. What a level has above them stays booked, but the other direction cannot use it.
- **Failed attempt.** Moving only the energy within the limits, and counting the rest as missing. A second tester found that a declared limit of a few seconds then let another booking take an accepted export's energy.
- **What remained.** The second tester added two full batteries, whose limits hide the missing power: 103,200 W were accepted instead of 60,000 W, and 66% was delivered, as in format version 4.
- **Second failed attempt.** Each region kept its sums for each charge level, whose limits counted only as far as its projected energy or room sustained them. That fixed the tester's case, but cost 16 steps for each
  projected ramp. With 192 bookings, a third tester measured a median acknowledgement of 1.5 s at the stress rate, against 13 ms before, so it was undone.
- **Fix.** The [projection by time to go](../booked-energy.md) moves no more into a battery than its own power and room allow. A booking that lacks power now shows `missing_wh`.
- **Tests.** `countsNoImportPowerOfBatteriesThatLackFreeCapacity`, `smallBatteriesAtTheSameChargeLevelHideNoMissingPower`, `fullBatteriesHideNoMissingPowerAfterAPlannedRetirement`,
  `EnergyProjectionTest.countsNoImportBeyondThePowerOfTheRemainingBatteries`, `countsImportPowerOfFullBatteriesAfterABookedExport` and `declaredLimitReleasesNoBookedEnergy`.
