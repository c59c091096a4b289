# A booking of 0 W was refused although it only replaced an export

- **Found by:** the history checker, once, on real processes.
- **Symptom:** A region of 7 available batteries had an export booking at risk, and an imported baseline of -19 kW before it. A booking of 0 W that replaced 3 s of an export of 1.5 kW was refused, because the later export would lack 28,784 Wh. Its `available_w` was -50,403.
- **Cause:** Not traced. Probably the plan of a reversing schedule is a local optimum, so a little less export can show a slightly larger shortage, and `findIncreasedDeficits` counts any increase. Uncontrolled homes were the first guess, but all the batteries were available.
- **Fix:** None yet. An increase that no displaced power can cause should not count, in offers and in decisions alike.
- **Tests:** None. The history check of `.ci/run` reports it as `IN5_WRONGLY_REFUSED`, which depends on timing.
