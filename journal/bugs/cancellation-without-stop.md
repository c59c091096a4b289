# A cancellation of offline batteries had no stop

**Symptom.** A region's batteries lost their connections, and the operator cancelled their instruction 0.5 s or more later. They ran on until their leases ended, and the feed had no `unsent` event for the cancellation.
A cease in the same state was reported.

**Cause.** A cancellation held a stop only for regions whose latest setpoints had power. The re-split for the offline batteries had already set all of them to 0 W, so there was no stop whose delivery could fail.

**Fix.** A region also gets a stop if the target's level is in force there and has power. `UnsentInstructionTest.reportsACancellationOfDisconnectedBatteries` covers delays of 0 to 6 s.
