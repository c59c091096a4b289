# Homes whose use changes during an outage are paid for that change

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** Five of ten homes lost their link and went from 100 to 300 kW before an instruction. The baseline stayed at 1 MW for a true 2 MW after their readings arrived, so doing nothing earned 278 pence in each period of 10 s. `audit` raised `baseline`.
- **Cause:** `sumUninstructedWatts` uses a stored own use of any age, and late readings never revise a measurement (read, not traced).
- **Fix:** None yet. A revision could derive the silent batteries' part from their late readings.
- **Tests:** `known-issue-tests/settlement/test_outage_keeps_outdated_own_use.py`, which is expected to fail.
