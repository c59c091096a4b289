# A ramp to the available power of its refusal was refused too

- **Found by:** a model acting as a tester.
- **Symptom:** a ramp over two regions replaced an import that later bookings need. A ramp to its `available_w` was refused.
- **Cause:** the figure summed the offers in one direction, and a region that must import counted as 0 W.
- **Fix:** the leader divides the profile at that peak before it states it. If that fails, it tries the end of the regions' ranges, and then states 0. A refused profile costs up to two more divisions.
- **Tests:** `RefusedRampTest`.
