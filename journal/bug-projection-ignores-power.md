# The projection counted a booked import for which the batteries lacked the power

- **Found by** a model that tested bookings on real processes.
- **Symptom.** An import was booked at the rating of four batteries, and two went offline. All of its energy was still offered for a later export, which then fell short.
- **Cause.** The projection limited a level only by energy.
- **Fix.** `Storage` also sums the batteries' power limits. What a level has above them moves no energy, and counts as missing.
- **Cost.** A booking that lacks only power now shows `missing_wh`.
- **Test.** `EnergyProjectionTest.countsNoImportBeyondThePowerOfTheRemainingBatteries`.
