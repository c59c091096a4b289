# An idle fleet was paid for reversals within a second

**Found by.** A model that tested settlement on a real cluster.

**Symptom.** Alternating 500 ms bookings of +20 MW at 160 GBP/MWh and -20 MW at 20 earned 389 pence in 10 s, with 0 J metered.

**Cause.** `pay-as-instructed` pays each line in full, and assesses only a second's net energy.

**Fix.** `pay-as-instructed/3`, the default, charges whatever a second's lines are worth above its net energy at their best price,
as far as the period's sum of that [exceeds the value of the energy delivered](delivering-fleet-charged-for-reversals.md).
Refusing such instructions was rejected: a grid operator must be able to reverse at once.

**Cost.** A fleet that follows such reversals and little else is not paid in full either, because its meter cannot show them. An existing cluster
kept `/2` until its administrator published `/3`; it is [now upgraded](upgraded-cluster-pays-reversals.md). Earlier verifiers refuse `/3`.

**Test.** `SpanSettlementTest.paysAnIdleFleetNothingForReversalsWithinASecond` and `anIdleFleetNeverProfits`; `PythonVerifierTest`
compares the verifiers.
