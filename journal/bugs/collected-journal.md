# Bugs in the replicated journal

| Bug | Found by | Fix |
|---|---|---|
| A replica with a corrupt entry that its peers had archived and deleted asked for it forever and applied nothing more. Once it was also elected, and the journal stopped. | The convergence check of the random simulation: 6 of the first 1,000 seeds | A repair response carries the peer's first index, and the replica then fetches a snapshot. A replica with a backlog campaigns last. Test: `takesASnapshotFromAPeerWhenACorruptEntryIsDeletedEverywhereElse`. |
| 16 terms without any fault, 12 of them in 2 s. A leader in a long task looked dead, and each successor ran the same task. | The first end-to-end benchmark, on a loaded machine | Keepalives from a second thread; see failover.md. |
| Commits took up to 497 ms to resume after a leader was killed. | The benchmark's fault runs, on a loaded machine | Followers had never run the leader's code. They now warm it up; see failover.md. |
| An emptied replica would have reported ready before it had a snapshot. Replacing machines in turn could then destroy the last snapshot. | Defining "has regained its state" for the simulation | Readiness requires that the next entry to apply is in the log. |
| A restore wrote the whole history to every replica, whose disk holds only what is not archived. | Review of the restore command | It writes a snapshot at the last seal and the entries from there. |
| A follower's idle payload connection to another follower was reopened only together with the control connection. After a partition it could stay closed until a failover needed it. | Reading the transport for causes of slow failovers; not reproduced | Each control message reopens it. |
| After a long pause, the leader took queued clock samples as current. Journal time lagged by the pause, and gateways refused valid readings as being from the future. We had assumed that an early sample is harmless. | The whole-system simulation, seed 86979. The journal's own simulation checks only that time is not ahead. | A sample over 100 ms earlier than the last counts only when another confirms it a second later. |
| Saving a snapshot of 150 MB stopped the leader's whole process for 120 ms, which caused an election. | A task trace of `LeaderBenchmark` with 2,000,000 batteries | Snapshots are written from shared parts, at different entries on each replica; see leader-thread.md. Test: `encodesInPartsThatShareLargeArrays`. |
| After a split vote, an api node that had resent its instructions to the loser waited 100 ms before it sent them to the winner. | Reading `DispatchClient` for causes of slow failovers | A call records its destination as well as its term. Test: `resendsAtOnceToTheWinnerOfASplitVote`. |
| The limit on outcomes ignored their 64 bytes of columns, so a day of over 10,000 refusals a minute would have brought a snapshot near the 2 GiB limit of an array. | Computing the bound on disk use; not reproduced | The limit counts all bytes. |
| After a leader had been busy for 20 ms, its next heartbeat overtook its entries and made followers pull them again at once. | A trace of a failover between hosts | A follower waits one more heartbeat interval. Test: `followerPullsNoEntryAtTheFirstHeartbeatAfterAGap`. |
| Followers pulled entries that were only queued behind a leader's link of 10 kB/s. The second copies delayed the next entries, which were then pulled too, and an instruction took over 500 ms. The delays came in bursts too short for a handover. | The simulation's `LIVENESS` check, seeds 5617 and 10677 at bb55934 | A follower first sends a probe, whose answer follows the pushed entries, and pulls only if that answer arrives without them. A real loss costs one more round trip. Test: `followerPullsNoEntryThatIsQueuedOnASlowLink`, in which 5 entries had been sent 10 times. |
