# A later setpoint of an offline battery stayed in place

- **Found by:** a model that read the code.
- **Symptom:** a battery that had power only at a lower point of a profile went offline, and no re-split followed until the next rotation.
- **Cause:** the check compared only the remaining peak with the batteries' capacities, but small setpoints are gathered at each point.
- **Fix:** it compares every remaining point.
- **Tests:** `SetpointFitTest`.
