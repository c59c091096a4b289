# A cease waited for the previous setpoint's confirmation

**Found by** a model that tested dispatch with a stalled uplink.

**Symptom.** A battery's confirmation was 4 s late, and its downlink worked. It got no cease, and exported for 13.9 s after the acknowledgement.

**Cause.** The limit on setpoints in flight also held a cease. The gateway then abandoned the attempt, and revoked only confirmed setpoints.

**Fix.** A stop of the whole region ignores that limit. A session remembers its unanswered setpoints, and a revocation names each. A silent or slow battery
gets its revocations during the fan-out, and not at its next status.

**Cost.** A few more renewals with a cease that follows another instruction within a round trip.

**Tests.** `MissedStopTest.ceaseDoesNotWaitForThePreviousConfirmation` and `revokesUnconfirmedSetpointWhoseSuccessorEndedUnsent`.
