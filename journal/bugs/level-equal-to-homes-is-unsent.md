# A delivered level that needs no setpoint is reported as unsent

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** 20 released homes drew 500 W each, and the level was 10,000 W. The output was exact, but the feed had `unsent`.
- **Cause:** `InstructionProgress.Evidence` starts a level with power only at a confirmed power or hold (read, not traced).
- **Fix:** None yet. A split without a shortfall that holds no battery could start its level as a stop does.
- **Tests:** `known-issue-tests/homes/test_level_equal_to_homes_is_unsent.py`, which is expected to fail.
