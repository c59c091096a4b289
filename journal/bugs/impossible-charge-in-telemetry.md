# One impossible `soc_wh` corrupted a region's `stored_wh`

**Found by** a model acting as a tester, with a battery that reported its charge in mWh.

**Symptom.** The battery was `not_delivering`, but the telemetry showed 7,014,000 Wh in a region of 40,500 Wh.

**Cause.** Only the availability applied the limit of 125% of the capacity.

**Fix.** The region's sum uses the same test, and leaves such a charge out.

**Test.** `TelemetrySampleTest.storedEnergyLeavesOutAnImpossibleCharge`.
