# A new leader lost the part of a trim that the capacity hid

- **Found by** a model that read `TrimController`. A simulated cluster confirmed it.
- **Symptom.** Inverters of 80% ran a step at their capacity, and then a lower one. After a failover just before the lower step, it had a trim of 11% instead of 25%, for up to 2 s.
- **Cause.** A new leader inferred the trim from the setpoints' present power, which the capacity limited.
- **Fix.** It takes the largest trim of the remaining segments, each at its middle. That costs nothing.
- **Test.** `ControlLoopTest.keepsTrimThatTheCapacityHidesThroughFailover`.
