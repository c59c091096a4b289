# A half-open session reported a running battery as idle

- **Found by** a model that tested hubs and the console.
- **Symptom.** An idle hub lost its link without a FIN, was dispatched through another gateway, and lost its link again. A cease was journaled as `idle` for its batteries,
  and the console showed it green, while they exported 10 kW.
- **Cause.** The first gateway kept a battery idle for as long as its session existed, unless it sent it a setpoint itself.
- **Fix.** A gateway notes which batteries an entry has given power since they were last seen idle. Such a battery is no longer idle once its status is overdue.
- **Rejected without trying.** Ending idleness at every entry with power sends needless stops in a burst, to batteries whose setpoints were superseded unsent. Ending it at every
  overdue status sends them on lossy links. Each delays acknowledgements.
- **Cost.** A silent battery that never got its power counts as `undelivered` at the next stop, as a disconnected one does.
- **Test.** `SparseDeliveryTest.halfOpenSessionDoesNotReportARunningBatteryAsIdle`.

## A gateway that missed the instruction (fixed)

- **Found by** a model that read that fix. A test in the simulated cluster confirmed it.
- **Cause.** A gateway that was paused through a whole instruction gets only the region's latest entry, and so never noted the power.
- **Fix.** If it catches up after its grant has expired, it assumes that a skipped entry gave power to every battery of a region with new setpoints.
- **Cost.** After a pause of over 1.4 s every status is overdue, so that gateway may send 0 W to its idle batteries in those regions. An outage of the replicas alone sends none.
- **Tests.** In `SparseDeliveryTest`: `gatewayThatMissedAnInstructionDoesNotReportARunningBatteryAsIdle` and `idleBatteryGetsNothingAfterAnOutageOfAllReplicas`.
