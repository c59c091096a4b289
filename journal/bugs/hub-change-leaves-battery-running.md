# A change of `hub_id` left a battery running

- **Found by** a model that tested hubs, and saw it once. A simulated cluster and real processes repeated it.
- **Symptom.** The battery followed its setpoint until its lease ended. It was offline meanwhile, so the region replaced it, and no cease could reach it.
- **Cause.** A gateway revoked leases before it dropped a session only for a move or a retirement.
- **Fix.** It also does so for a changed enrolment under which the session cannot continue.
- **Cost.** A battery that connects by itself is idle from the change until it has reconnected.
- **Test.** `MissedStopTest.stopsBatteryWhoseHubChanges`.

## Among over 50,000 changes (fixed)

- **Found by** a model that read the code. A test in the simulated cluster confirmed it.
- **Cause.** A gateway recognized a change of hub by the new enrolment, and an update holds at most 50,000 of them. It dropped the other sessions without a revocation.
- **Fix.** The leader lists a change of hub with the moves and retirements, whose list has no limit.
- **Cost.** An entry that changes the hubs of only some of its batteries counts twice among the 256 changes that a gateway may miss. A change of hub that is undone
  before a gateway hears of it now ends the session too.
- **Test.** `MissedStopTest.stopsBatteryWhoseHubChangesAfterMoreChangesThanAnUpdateHolds`.

## A disconnected battery (no bug)

It gets no revocation, but keeps its region and offset. So it gets the region's setpoints or stop when it returns, by itself or through its new hub, at any gateway:
`stopsBatteryWhoseHubChangedWhileItWasDisconnected` passed without a change. Behind its former hub, which may no longer attach it, it is cut off and its lease ends.
