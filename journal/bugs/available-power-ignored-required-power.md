# `available_w` was wrong when a later booking depended on the span

- **Found by:** a model acting as a tester.
- **Symptom:** a refused booking stated an `available_w` that was refused too, or 0 W although 25,000 W was then accepted.
- **Cause:** the figure summed each region's greatest power in the requested direction, and ignored a region that needs the opposite one. A refusal for a later booking's sake always stated 0 W.
- **Fix:** for a refused booking of constant power, `BookingDivision` computes each region's range, and states their sum's bound in the requested direction.
  The history checker had required 0 W in a refusal for a later booking, and now checks only that booking.
- **Still open:** the figure of a ramp is that of a constant level with its energy, and may be refused.
- **Test:** `DeclarationTest.declaresTheLeastPowerThatALaterBookingNeeds`.
