# A battery that left its region during a silent link ran on

**Found by** a model that tested moves and retirements on a running cluster.

**Symptom.** A hub's link dropped all data from 5.8 s before its batteries moved. Back on the same gateway, it exported until its leases ended.

**Cause.** The gateway had sent a revocation into the dead connection and forgotten the setpoint, so it kept nothing to stop the battery with.

**Fix.** A session remembers a revoked setpoint until the battery confirms a later one.

**Test.** `LostRevocationTest`.
