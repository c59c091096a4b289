# An early reading that had blocked its client displaced the true one

**Found by** the model that [unblocked such clients](early-reading-blocked-client.md), as a cost of that fix.

**Symptom.** A client without Request Problem Information sent 0 J for a second 42 s ahead, and later the true 3,000 J. The journal had 0 J.

**Cause.** An early reading waited in the gateway, which holds nothing durable. It could be acknowledged only by entering a reading batch,
where the first value stands.

**Fix.** It waits in the shard's replicated state instead, and is acknowledged once that entry commits. The leader moves it into a batch
60 s after its second, or before it answers the cut that closes its period. Deduplication then drops it if a live value has arrived. The
gateway's hold of early readings, and its guesses at a full window, are gone. Early backlog can therefore no longer fill the gateway's
limit of held readings, and an early reading's PUBACK is prompt again.

| Rejected option | Why |
|---|---|
| Refuse it as `in_future` | A battery that stays ahead would lose all its readings. |
| Let settlement prefer the later value | The released algorithms count the first, and cannot change. |
| An entry type above 64 | Released verifiers reject a metering journal that has one. They skip types below 16, so this one is 14. The first choice, 15, failed the tests of the restore, which writes that type. |

**Failed attempt.** At first backlog replaced an early value too. In 5 of 300 simulated runs, an altered copy of an acknowledged early
reading then counted.

A true value that arrives only as backlog has the same bytes as such a copy, so the early value stood until
[a later fix](early-reading-displaced-backlog.md).

**Cost.** An entry type, and a component in the upload, the cut request and the metering snapshot, all in format 3. An early reading is
journaled three times. A replica keeps up to 524,288, an estimated 40 MB, and beyond that an early value still stands. A cut
that must move readings waits about 100 ms for each 16,384. At first, early readings also
[hid a shared certificate](early-clock-hides-shared-certificate.md).

**Tests.** `EarlyReadingTest.journalsTheOnTimeValueOfASecond`, `MeteringTest.cutIncludesTheEarlyReadingsOfItsPeriodsAfterEveryReplicaRestarts`
and `ClusterRestorerTest.discardsTheEarlyReadingsOfBatteriesWhoseEnrolmentIsLost`.
