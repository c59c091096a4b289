# The projection counted a booked import for which the batteries lacked the power

- **Found by** a model that tested bookings on real processes.
- **Symptom.** An import was booked at the rating of four batteries, and two went offline. All of its energy was still offered for a later export, which then fell short.
- **Cause.** The projection limited a level only by energy.
- **Fix.** `Storage` also sums the batteries' power limits. What a level has above them stays booked, but the other direction cannot use it.
- **Failed attempt.** Moving only the energy within the limits, and counting the rest as missing. A second tester found that a declared limit of a few seconds then let another booking take an accepted export's energy.
- **Remains.** A booking that lacks only power shows no `missing_wh` itself. A later one that depends on it does. The sum of the limits includes full batteries, which can so hide a lack of power for an import.
- **Test.** `EnergyProjectionTest.countsNoImportBeyondThePowerOfTheRemainingBatteries` and `declaredLimitReleasesNoBookedEnergy`.
