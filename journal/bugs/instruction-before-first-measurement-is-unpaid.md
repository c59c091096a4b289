# An instruction just after a region's first connection is not paid

- **Found by:** the history checker, on real processes.
- **Symptom:** One of about ten history checks under the new algorithm failed `P4_NO_BASELINE`: a region had no baseline from its first instruction on. [The console's test](console-test-dispatches-before-a-baseline.md) met such statements in several runs before it waited.
- **Cause:** Probably the split holds batteries before their own use is journaled, and `pay-as-instructed/5` has no baseline for a region whose own use was never observed. The history was not traced.
- **Fix:** None yet. The first live readings could give a battery its own use before it becomes available. The history check's timing is unchanged, so it can fail again.
- **Tests:** None that always fails. `checker/check_history.py` reports it now and then.
