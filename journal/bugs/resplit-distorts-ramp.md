# A re-split distorted a ramp

- **Found by** a model that tested dispatch.
- **Symptom.** After half of a region was excluded, a falling ramp ran at half of a level that was feasible. A booked ramp from
  -40 to +40 kW on full batteries exported while it should have been idle.
- **Cause.** Each point was clipped to the capacity and kept its time, which changed the whole segment. The check for a misfit
  compared only the peak, so it saw no error.
- **Fix.** `LimitedLevel` adds a point wherever the trimmed level passes the capacity, and drops what is in the past. Eight points
  can become more than a setpoint holds, so the re-split takes the first eight and `BookingStarter` continues them 5 s before
  they end. The check for a misfit also compares the present power.
- **Cost.** A limited profile may take several re-splits. A re-split's points are no longer only the instruction's, so the
  specification and the simulation's `ScheduleChecker` changed. The checker still requires each of the level's points exactly,
  requires others to lie on its segments, and now also fails if setpoints end before their span. No payload changed.
- **Test.** `RampResplitTest`.
