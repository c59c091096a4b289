# A region that was never idle was paid for its homes' own use

- **Found by:** the model that wrote the baseline rule, which listed it as a limit. A model acting as a tester showed it on a real cluster.
- **Symptom:** the baseline rule began during continuous dispatch, after a change of leader. The homes' own output was 1 MW, and the baseline was 100 kW.
- **Cause:** no measurement was journaled under the older algorithms, and the fallback was the output of only the released batteries.
- **Fix:** the leader journals idle output under every algorithm. Without any, it uses the sum of the batteries' own use if each connected one has a value, or else the last journaled baseline.
  Otherwise it journals none, and the instruction is neither paid nor charged.
- **Tests:** `MeasuredBaselineTest.usesTheStoredOwnUseOfARegionThatWasNeverIdleOnlyIfItIsComplete` and `keepsAMeasurementFromBeforeTheBaselineRuleThroughAnElection`.
