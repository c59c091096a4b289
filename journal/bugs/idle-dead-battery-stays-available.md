# A dead battery stays available while it is idle (open)

- **Found by** a model that checked the promises on a running cluster. A re-split had left the battery idle, and the level held meanwhile.
- **Cause.** `not_delivering` needs 45 s without output under a setpoint, because a healthy inverter may take that long.
- **Failed attempt.** A gateway also reported a failure when a setpoint ended after 6 s without output. In the simulated cluster, a dead battery was then `not_delivering` after an
  instruction of 12 s. So was a healthy one with a delay of 20 s, and its region lost all of its export capacity. Both were available again 7 minutes later, because the state expires. It was undone.
- **Why it is open.** At 0 W, a dead battery sends the same statuses and readings as a healthy one, so no rule can separate them. Only power that no instruction asked for could show it,
  and setpoints are promised to sum to the instruction.
- **Test.** `ControlLoopTest.idleBatteryThatCannotDeliverIsNotAvailable`, which is expected to fail.
