# A restore could not read the spool of a settler with a backlog of seals

**Found by.** The model that [kept the spool across a restart](settler-restart-deletes-spool.md), which left it as a known issue.

**Symptom.** If the only survivor was a settler part of the way through a backlog, the restore ended at that settler's last replayed seal.

**Cause.** A restore computes each payload's offset from the headers before it. A seal either renamed a spool file or left its bytes in place, whichever copied less,
so the files started at different entries. Removing those bytes after each seal of a backlog would take quadratic time.

**Fix.** During a backlog every byte keeps its offset. The headers stay in their file. A payload file is still renamed into the seal, and its remainder is written
after a hole of a sparse file. The files are compacted after the backlog, as before. The reader is unchanged.

**Not chosen.** A file of offsets would be wrong after a crash between a rename and its update. Never renaming would keep a second copy of the backlog's payloads.

**Cost.** During a backlog each seal copies its headers, 112 bytes an entry. A copy of the directory that does not keep holes is larger. A crash during the
renames and compaction of a seal without a backlog can still leave that settler's files unaligned.

**Test.** `RestoreSpoolTest.readsTheSpoolOfASettlerWithABacklogOfSeals` and `readsTheSpoolAfterEachSealOfABacklog`. On real processes, with a backlog of over 20 seals,
the restore kept all 154 instructions and every reading.
A later review first ran them without the fix. The first failed, with 8 of 17 entries. The second passed, so it does not show the bug. It guards the fix: all its cases fail
if an emptied file gets no hole.
