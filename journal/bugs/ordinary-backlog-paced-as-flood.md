# An ordinary backlog was paced as a flood, and never drained

**Symptom.** At 2,000,000 batteries in 40 regions, a leader that was short of CPU time queued the usual workload for 0.7 to 3.3 s, with its thread idle for much of that.

**Cause.** Two fleets' worth of waiting setpoints made a flood, and a flood's pace was hardly above that workload's own rate.

**Fix.** A [higher bound, and pauses that follow the fleet's size and the decisions' time](../floods.md#the-bound-was-too-low-for-large-fleets). `FloodControlTest` covers all three.
