# A battery keeps a setpoint above its lowered rating (open)

**Found by** a model that read the code while it tested readings.

**Symptom.** A battery at 4,000 W whose rating was lowered to 3,000 W got no stop. By the code, its readings are refused as `exceeds_rating`
until it has reconnected and a re-split reaches it.

**Cause.** A rating change only closes the session. The gateway learns neither the new rating nor that it is lower.

**Not fixed.** Ending the lease of every battery whose rating falls was rejected: it also stops those that are within the new rating, and
nothing in the gateway keeps it from sending the old setpoint again. The gateway needs the new enrolment with the change.

**Test.** `ReadingRetentionTest.stopsASetpointThatExceedsALoweredRating`, which is expected to fail.
