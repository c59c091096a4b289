# Setpoints that were sent late got no event

**Found by** the model that added `partly_unsent`.

**Symptom.** With the only gateway cut off for an instruction's first 4.5 s, the feed reported nothing.

**Cause.** The journal dates a confirmation by the entry that it confirms. The time of the delivery record would not do, because an outage delays that too.

**Fix.** If no battery of a region has confirmed power after 3 s, the leader re-splits it. Later setpoints then belong to a late entry, and a delayed report of a timely one still counts. No format changes.

That re-split would have ended the [wait for returning batteries](bug-gateway-restart-overshoots-level.md), which now covers every re-split from before they were `offline`.

**Cost.** One more re-split for such a region. Its first setpoints count as `superseded`.

**Test.** `UnsentInstructionTest.reportsSetpointsThatWereSentLateWithoutAResplit`.
