# A delivered level that needs no setpoint was reported as `unsent`

**Found by** a model acting as a tester. Twenty released homes drew 500 W each, and the level was 10,000 W.

**Symptom.** The output was exact and every battery `idle`, but the feed had `unsent`.

**Cause.** A level with power started only with a confirmed power or hold, and this split has neither.

**Fix.** A split without a shortfall that holds no battery starts its level once a battery is idle or released.

**Test.** `UnsentInstructionTest.doesNotReportALevelThatReleasedHomesSupply`.
