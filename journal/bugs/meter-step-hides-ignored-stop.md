# An inverter with a 1 Wh meter could ignore a cease unnoticed

**Found by** a model acting as a tester. Four inverters stuck at 2,500 W, and 80 s after a cease none was `not_delivering`.

**Cause.** Each reading of 0 J between two steps looked like a stop, and restarted the count. An output far above a lowered setpoint escaped in the same way.

**Fix.** While such a meter's bounds show an unmoved output, `FailureDetector` sums the energy above what is allowed, from 45 s after the command on. More than one step of it is a failure.
Using the bounds alone was rejected: a 10 Wh meter needs two minutes to show that 300 W have stopped, so a healthy battery would fail.

**Tests.** `ResponseMonitorTest.flagsAnInverterThatKeepsItsOutputBehindAMeterWithSteps` and `doesNotFlagALateReductionBehindAMeterWithSteps`.
