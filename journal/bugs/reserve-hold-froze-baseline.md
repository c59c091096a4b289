# One storm reserve froze its region's baseline

- **Found by:** two models acting as testers, on real clusters.
- **Symptom:** one battery was held at its reserve, and the homes' output rose from 4 kW to 28.5 kW. The baseline stayed at 4 kW for as long as the hold lasted, and unchanged output was paid.
- **Cause:** the meter took the end of the region's newest setpoints for the end of its last instruction. A hold is renewed ten minutes ahead.
- **Fix:** a region is instructed while it has a level, or setpoints with power. Setpoints without power count only when they first name an instruction, which a renewed hold never does. A held battery counts as 0 W.
- **Test:** `HomeBaselineTest.measuresTheBaselineBesideAReserveHold`.
