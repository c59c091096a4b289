# A booking that reached only idle batteries was not reported

**Found by** a model that tested dispatch.

**Symptom.** Four idle batteries ran empty, or fell silent, before a booking of 12 kW. It ended as `completed` with `idle: 4`, and without an `unsent` event.

**Cause.** Its starting re-split gave every battery 0 W. The rule needed an undelivered or superseded setpoint in the instruction's counts.

**Fix.** `InstructionProgress` follows each instruction by region, and decides when its spans have ended. If the part in force had power, only a confirmed setpoint with power counts as a start.
If it had none, an idle battery counts too.

**Cost.** Snapshots hold that state, and every replica decodes a region's first setpoints when their results arrive. After an upgrade, a replica applies the new rule from its own last
snapshot, so replicas can differ in the events for instructions that ended shortly before the upgrade.

**Test.** `UnsentInstructionTest.reportsABookingWhoseIdleBatteriesRanEmpty`.
