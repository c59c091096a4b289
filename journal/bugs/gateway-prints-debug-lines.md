# A gateway printed a debugging line for some readings

- **Found by** a model that read the control loop.
- **Symptom.** A gateway wrote a line such as `3 d=0 u=0 r=960 j=1440 sp=1536 pk=1536` to standard output for each reading of a battery with a loss of up to 12%
  and a setpoint from 1,300 to 1,800 W. That is a synchronous write on the node thread, each second for each such battery. `ControlLoopTest` printed 371 of them.
- **Cause.** A debugging statement in `ResponseMonitor` was committed with 4d561911, and released.
- **Fix.** It is removed. No other node code writes to standard output.
- **Test.** `ResponseMonitorTest.learnsALossWithoutWritingToStandardOutput`.
