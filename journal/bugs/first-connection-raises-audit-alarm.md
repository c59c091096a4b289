# A battery's first connection during an instruction raises a false baseline alarm

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** A home of 500 kW joined ten of 100 kW. The baseline rightly became 1.5 MW, but `audit` exited 1. Two runs with several regions showed it, and four with one region did not.
- **Cause:** `BaselineMeter.findMeasurement` adds the new battery's own use, but keeps the measured seconds, in which it has no readings. `BaselineComparison` allows only about one mean home for it (read, not traced).
- **Fix:** None yet. The measurement could journal the own use that it adds.
- **Tests:** None.
