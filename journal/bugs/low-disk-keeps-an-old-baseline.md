# A booking that started on a low disk kept the baseline from its acceptance

- **Found by:** a model acting as a tester, in the code. A test then showed it.
- **Symptom:** Homes that had gone from 4 to 8 kW were settled against 4 kW.
- **Cause:** The leader sampled regions, and journaled baselines and offline lists, only while it accepted new instructions.
- **Fix:** These entries may use half of the disk's reserve, as availability does. Below that, the last journaled baseline remains.
- **Tests:** `HomeBaselineTest.renewsABookingsBaselineOnALowDisk`.
