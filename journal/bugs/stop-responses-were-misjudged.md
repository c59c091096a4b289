# After a cease, healthy homes were taken for stuck inverters, and the reverse

- **Found by:** models acting as testers and reviewers, and by the new test.
- **Symptom:** Homes of 400 W with prompt inverters stayed in `unresponsive_w`. Homes of 900 W behind meters of 10 Wh became `not_delivering`. An inverter that was stuck at its setpoint was reported only by accident.
- **Cause:** The second at 0 W with which a cease begins counted as a setpoint that had been ignored for as long as the battery was held. Readings of 0 J were taken for an idle home, however few they were.
- **Fix:** A setpoint counts as ignored only 12 s after the battery was last seen at one. An output that stays within 3% of the last setpoint's after a release, and far from the former own use, is unresponsive.
  A stop counts as ignored only if the readings at rest would have shown that output.
- **Tests:** `StopResponseTest`. Its case of a change of gateway is expected to fail.
