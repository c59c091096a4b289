# Open: setpoints that change every few seconds get no trim

**Found by** a model that reviewed the tests, in a simulated cluster.

**Symptom.** Inverters that deliver 80% got a new instruction every 2 s. After two minutes their setpoints still summed to the level alone.

**Cause.** A reading is evidence of a loss only once its command is 2 s older than the battery's delay, and each change restarts that time.

**State.** No fix has been tried. `ControlLoopTest.trimsALevelWhoseSetpointsChangeEveryTwoSeconds` is expected to fail.
