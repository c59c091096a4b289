# A re-split stated a ramp's level 2.4 W wrong

- **Found by** the deterministic simulation, as `F1_SETPOINT` in about 1 seed of 3,000.
- **Symptom.** At a further point, a re-split's level was 1,215 W where the accepted ramp had 1,212.6 W. The specification allows 2 W. Settlement ignores re-splits, so no amount was wrong.
- **Cause.** Points are added where the level passes 0 W, then the released output, and then the capacity. Each was interpolated between points that were already rounded.
- **Fix.** The level at such a point is interpolated from the level itself, and the trim takes the difference.
- **Test.** `HomesTest.statesARampsLevelWithinTwoWattsAtEachFurtherPoint`.
