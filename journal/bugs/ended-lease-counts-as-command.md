# After an outage, a region gave twice its level or was locked out

**Found by** a model acting as a tester, which paused two dispatch replicas while eight exact batteries ran.

**Symptom.** After 25 s without a majority, a level of 24,000 W gave 46,548 W for 2 to 3 s. After 75 s, every battery that had a setpoint was `not_delivering` for 5 minutes.

**Cause.** A gateway learned of a lease's end only from a refused renewal, and one without a grant renews nothing. It therefore compared the readings of stopped batteries
with their last setpoint, and took the difference for an inverter's loss or failure.

**Fix.** `SetpointState` keeps the uptime at which the last lease ends, and the first status past it ends the command. The battery's own uptime decides, because the gateway's
time would be wrong for statuses that waited in a socket: their readings still have the setpoint's power, and would be learned as the home's. For the same reason an ended
lease is not renewed, and a reading without an instruction from over 2 s before the last setpoint does not reach the monitor. The setpoint now follows the first grant at once,
without a refused renewal.

**Rejected.** Treating every reading without an instruction as released. A battery that confirms its setpoints and follows none would then never be found.

**Tests.** `CommandStateTest.regionReturnsToItsLevelAfterAnOutage` and `regionReturnsToItsLevelAfterItsGatewayWasCutOff`.
