# A battery kept a setpoint above its lowered rating

**Found by** a model that read the metering code. Another confirmed it in a simulated gateway.

**Symptom.** A battery had a setpoint of 4 kW that it had not confirmed. Its rating was lowered to 3 kW, and it got no stop.

**Cause.** Only a re-split lowered a setpoint, although readings are checked against the new rating at once.

**Fix.** The gateway revokes such a setpoint when it gets the new enrolment.

**Cost.** The battery is idle until the re-split reaches it.

**Test.** `ReadingRetentionTest.stopsASetpointThatExceedsALoweredRating`.
