# A final refusal of an instruction over a day ahead is accepted at its time

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** An instruction with an `issued_at` 25 hours ahead was refused finally. 25 hours later the same body was accepted, and ran. With 23 hours the refusal stood.
- **Cause:** `EventStore` expires a refusal 24 hours after its entry, and `InstructionProcessor` detects a forgotten id only by an old `issued_at` (read, not traced).
- **Fix:** None yet. Such a refusal could be made without an entry and not final, or kept until its `issued_at` has expired.
- **Tests:** `known-issue-tests/core/test_final_refusal_is_accepted_a_day_later.py`, which is expected to fail.
