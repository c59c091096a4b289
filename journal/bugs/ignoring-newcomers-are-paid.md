# Batteries that first connected during an instruction, and ignored it, were paid for their own use

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Their output counted as delivery for 9 s, and for 30 s beside a change of leader. No revision or alarm followed.
- **Cause:** A new battery was held before it had an own use, which was learned only once it was found unresponsive and released.
- **Fix:** [It gets no setpoint until its own use is journaled.](instruction-before-first-measurement-is-unpaid.md)
- **Tests:** `FirstConnectionTest.addsBatteriesThatFirstConnectDuringAnInstructionBeforeItHoldsThem`.
