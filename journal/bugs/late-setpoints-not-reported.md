# Setpoints that were sent late got no event

**Found by** the model that added `partly_unsent`.

**Symptom.** With the only gateway cut off for an instruction's first 4.5 s, the feed reported nothing.

**Cause.** The journal dates a confirmation by the entry that it confirms. The time of the delivery record would not do, because an outage delays that too.

**Fix.** If no battery of a region has confirmed power after 3 s, the leader re-splits it. Later setpoints then belong to a late entry, and a delayed report of a timely one still counts. No format changes.

That re-split would have ended the [wait for returning batteries](gateway-restart-overshoots-level.md), which now covers every re-split from before they were `offline`.

**Cost.** One more re-split for such a region. Its first setpoints count as `superseded`.

**Test.** `UnsentInstructionTest.reportsSetpointsThatWereSentLateWithoutAResplit`.

## After an outage of the dispatch replicas (fixed)

**Found by** a model that checked the history of requests under faults, on real processes.

**Symptom.** An instruction was in flight when the majority was lost. Its first setpoint arrived 9 s late, and it was `completed` without an event.

**Cause.** A new leader looked for overdue confirmations 250 ms after its election, but sent the original entry at once.

**Fix.** It appends those re-splits at its election, and gives no grant until they are applied, for at most 500 ms.

**Cost.** If the gateways' results of a timely start are lost too, as when every node fails within a second of it, the instruction is reported as `partly_unsent`.

**Not covered** (read, not run). Under 256 MiB free, the leader journals no such re-split.

**Tests.** In `UnsentInstructionTest`: `reportsSetpointsThatAnOutageOfTheReplicasDelayed` and `doesNotReportTimelySetpointsWhoseResultsAnOutageOfTheReplicasDelayed`.

## After a pause of all replicas without an election (fixed)

**Found by** reading the fix above, and shown in the simulator. A model that tested the gateways did not reproduce it on real processes: its instruction was uncommitted, so the leader stepped down.

**Symptom.** All replicas paused for 4 s between an instruction's commit and its update to the gateway. It started 4 s late without an event if a disk operation took 10 ms, but not at 2 ms.

**Cause.** The leader kept its term and appended the re-split at once. A grant needs no disk write, so it overtook that commit, and the gateway sent the original entry.

**Fix.** After 1 s between two ticks, the leader waits for due re-splits as a new leader does.

**Cost.** Grants then wait for that commit, for at most 500 ms. Without a due re-split they do not wait. A shorter pause that crosses the 3 s limit can still hide a start that is up to about 1 s beyond it.

**Tests.** In `UnsentInstructionTest`: `reportsSetpointsThatAPauseOfAllReplicasDelayed` and `doesNotReportTimelySetpointsWhoseResultsAPauseOfAllReplicasDelayed`.
