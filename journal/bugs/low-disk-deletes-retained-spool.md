# A restarted settler on a low disk deleted the last copy of its unsealed entries

**Found by.** The model that [kept the spool across a restart](settler-restart-deletes-spool.md), which left it as a known issue.

**Symptom.** Without space for two copies, the settler deleted the earlier one at the journal's first entry, even if the only replica left had no later entry.

**Cause.** The first entry does not show that a replica has the others.

**Fix.** For such a journal the settler subscribes at the earlier copy's last index, and writes nothing. When that entry arrives, a replica has them all, so the settler
deletes the copy and subscribes again at its cut. It waits only if the copy is of [its own epoch](restore-takes-spool-of-earlier-epoch.md), because a restored journal may
take hours to reach that index.

**Not chosen.** Overwriting the copy in place fails if it starts after the cut. Downloading and discarding the entries takes so long that another journal could fill the disk first,
on every attempt. Waiting for all journals before any replay would let one shard without a leader stop the statements.

**Cost.** One more round trip. On a low disk, a settler does not replay from a replica that lags behind its earlier copy. A copy that an earlier release wrote has no epoch, and is deleted as before.

**Test.** `RestoreSpoolTest.keepsTheSpooledEntriesOnALowDiskWhileAReplicaLags`, `deletesOnlyTheEarlierCopyForWhichTheDiskHasNoSpace` and
`replaysOnALowDiskIfTheEarlierCopyHasAnUncertainEnd`. On real processes, a settler with 3 MB free kept its 6 MB beside a lagging replica, and was ready 10 s after the others returned.
A later review first ran them without the fix. The first two failed, as did `countsTheEarlierCopiesOfAllJournalsAgainstHalfTheFreeSpace`. The third passed, since it guards
against waiting too long: both its cases fail without the checks of the epoch and the first header. They test the spool alone, not the new subscription in `ReplaySession`.
