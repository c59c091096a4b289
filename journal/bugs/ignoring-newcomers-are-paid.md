# Batteries that first connect during an instruction, and ignore it, are paid for their own use

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Their output counted as delivery for 9 s, and for 30 s beside a change of leader. No revision or alarm followed.
- **Cause:** A new battery is held before it has an own use, which is learned only once it is found unresponsive and released (read, not traced).
- **Fix:** None yet. A battery could get no setpoint until its own use is journaled.
- **Tests:** `known-issue-tests/settlement/test_ignoring_newcomers_are_paid.py`, which is expected to fail.
