# A region stayed 9% above a falling ramp after it had left a limit

This describes the first control loop, which [another](../control-loop.md) has replaced.

- **Found by** a model that tested dispatch on real processes.
- **Symptom.** Two inverters ran at an undeclared limit, and then on a falling ramp below it. Their output stayed up to 9% above the level.
- **Cause.** Below the power that it has proved, a battery with a large loss is assumed to lose 8%. On a ramp it never settles, and its output is never as high as a recent peak, so nothing ended that assumption.
- **Fix.** The loss does not count while the last six readings are below the proved power and meet their setpoints.
- **Failed attempt.** Assuming no loss below the proved power. Simulated inverters of 80% then gave 89% of a ramp of 600 s, instead of 93% to 100%.
- **Second failed attempt.** Discarding the loss after those readings. A second tester found that late inverters of 85% then had no trim on the following rise (`ResponseMonitorTest.keepsALargeLossThroughAFallingRamp`).
- **Cost.** A late inverter with a real loss above 8% loses its trim on a steep falling ramp, where its delay keeps its output at the level anyway.
- **Test.** `ControlLoopTest.limitIsNoLossOnAFallingRampBelowIt`.
