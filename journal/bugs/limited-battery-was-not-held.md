# A zone limit kept batteries from being held at 0 W

- **Found by:** a model acting as a tester.
- **Symptom:** an accepted level of 0 W gave 8,000 W from full batteries under `max_export_w` 0, and 14,000 W in a zone whose limit left half of its batteries without a share.
- **Cause:** `HeldBatteries` chose among the batteries that had restricted capacity in some direction, although a hold needs none.
- **Fix:** `LimitedRegion.findHoldableOffsets` gives every available battery that has neither failed nor opted out. Offers already counted those.
- **Test:** `RestrictionTest.holdsABatteryThatAZoneLimitLeavesWithoutCapacity`.
