# An import was refused because a later export would lack energy

- **Found by** a model that tested bookings on real processes. It was a regression of [the threshold for empty batteries](last-charge-level-is-accepted-but-not-delivered.md).
- **Symptom.** In a region with empty batteries, an import of 2,000 Wh was refused, because a later export "would then lack 200 Wh".
- **Cause.** The projection added 90% of the import, and deducted all of it for the empty batteries' lowest charge level.
- **Fix.** It deducts at most what it added. That costs nothing.
- **Test.** `EnergyProjectionTest.importIntoEmptyBatteriesTakesNoEnergyFromALaterExport`.
