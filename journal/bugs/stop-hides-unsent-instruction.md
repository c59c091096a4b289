# One confirmed stop hid an unsent instruction

**Found by** a model that checked clients' histories under faults.

**Symptom.** The only battery that could import for a booking was offline. Another confirmed its 0 W, and the booking got no `unsent` event.

**Cause.** Delivery counts do not tell 0 W from power.

**Fix.** Replicas compare the journaled bitmaps with the setpoints, and ignore stops after the span. `idle-batteries-hide-unsent-booking.md` gives the cost.

**Test.** `UnsentInstructionTest.confirmedStopIsNoStartOfAnInstructionWithPower`.
