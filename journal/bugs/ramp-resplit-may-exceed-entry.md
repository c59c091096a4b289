# A ramp's re-split could exceed an entry

- **Found by:** a model that read the code.
- **Symptom:** none was seen. By arithmetic, one region of over 1,000,000 batteries with large ratings could stop the leader.
- **Cause:** acceptance bounded a re-split by the instruction's own columns, but a re-split adds points, up to eight.
- **Fix:** it also bounds eight columns at the bits of the region's greatest rating, and refuses with `too_many_setpoints`. Ramps in one region of 2,000,000 batteries of up to 16 kW still fit.
- **Tests:** `SizeLimitsTest.refusesARampWhoseResplitMightNotFitWithFurtherPoints`.
