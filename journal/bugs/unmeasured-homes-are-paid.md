# Homes with coarse meters or late readings counted as 0 W in a first instruction

- **Found by:** a model acting as a tester, on unchanged processes. [The fix of the missing baseline](instruction-before-first-measurement-is-unpaid.md) had caused it.
- **Symptom:** Forty homes of 600 W that ignored their setpoints had a baseline of 18,000 W, and were paid, if they were instructed as soon as they were offered.
- **Cause:** A battery became available at 0 W after one reading of 0 J, or 2 s without a reading. Five of six first readings of such a home's meter of 1 Wh are 0 J.
- **Fix:** A first reading is awaited for 7 s, as long as a live one can take. Readings of 0 J are awaited once any battery of the region has shown a home at that gateway.
- **Still open:** If all its first readings at a gateway are 0 J, as is likely for a few meters of 10 Wh, a region that is instructed in the next 5 s counts those homes as 0 W.
- **Tests:** `FirstConnectionTest.measuresCoarseMetersWhoseNeighboursShowHomes` and `measuresBatteriesWhoseReadingsAreLate`. `measuresCoarseMetersThatAllFirstReadZero` is expected to fail.
