# The history checker took a right `before_enrolment` for a violation

- **Found by:** a model that tested the checker, and then CI.
- **Symptom:** A run without faults failed `MT5_WRONG_REASON` and `P5_READING_NOT_ACCEPTED`. A battery that was imported at 0.009 s of a second connected within that second, and sent a reading of the one before.
- **Cause:** The checker's table of refusal reasons lacked `before_enrolment`, which `docs/metering.md` requires for that reading.
- **Fix:** The reason is right only for a second that precedes both the battery's `enrolled_from_s` and its import. Any other reading must still be accepted.
- **Tests:** The failing record passes `--recheck`, with its self-test.
