# The simulation cancelled its own check of liveness

- **Found by:** the simulation, with seeds 2155 and 2476.
- **Symptom:** `LIVENESS` failed, because no battery followed an accepted instruction.
- **Cause:** A random cancellation may name the next id. The last one before the check named the check's instruction, waited for it, and rightly cancelled it.
- **Fix:** Instructions that must be followed have their own prefix.
- **Tests:** `bin/simulate-faults --seeds 1 --first-seed 2155`, at the commit of the fix.
