# A change of `hub_id` left a battery running

- **Found by** a model that tested hubs, and saw it once. A simulated cluster and real processes repeated it.
- **Symptom.** The battery followed its setpoint until its lease ended. It was offline meanwhile, so the region replaced it, and no cease could reach it.
- **Cause.** A gateway revoked leases before it dropped a session only for a move or a retirement.
- **Fix.** It also does so for a changed enrolment under which the session cannot continue.
- **Cost.** A battery that connects by itself is idle from the change until it has reconnected.
- **Test.** `MissedStopTest.stopsBatteryWhoseHubChanges`.
