# A booking was paid against the output at its acceptance

- **Found by:** the model that wrote the baseline rule, which documented it. A model acting as a tester showed it on a real cluster.
- **Symptom:** a booking of 1 MW was accepted while the homes were idle. They then exported 1 MW by themselves, and the whole level was paid.
- **Cause:** the first instruction fixed a period's measurement, as it fixes an imported baseline.
- **Fix:** under `pay-as-instructed/5` and `gb-balancing/4`, each second uses the last measurement that was journaled before it. The leader journals one in the last 2 s before each start.
  A verifier reports a measurement that is over ten minutes old although the region was idle.
- **Remains:** a region that is instructed without a pause has no newer measurement than the one before its instructions. Bookings that were accepted under the older versions keep their baselines.
- **Tests:** `BaselineRuleTest.paysEachBookingAgainstTheLastMeasurementBeforeIt`, `MeasuredBaselineTest.measuresABookingsBaselineShortlyBeforeItStarts`.
