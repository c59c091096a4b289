# The guide's return from a restore left every instruction undelivered

- **Found by** a model that followed the new section on abandoning a restore. No release had that section.
- **Symptom.** The restored cluster sent one instruction. After the return to the old machines, each instruction was accepted and gave 0 W, with `"unsent": true`.
- **Cause.** A battery discards the setpoints of an earlier epoch. That rule is what keeps old machines from controlling the fleet after a restore, so it must stay.
- **Fix.** The guide no longer offers a return once batteries have connected. It has no test, because no code changed.
