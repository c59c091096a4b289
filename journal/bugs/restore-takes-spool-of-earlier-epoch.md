# A second restore took the entries of an old machine

## Found

A model that tested the restore suspected it from the code. On real processes, a first restore lacked one settler's disk. The restored cluster accepted
5 instructions and lost its replicas before the next seal. The second restore was given that old disk and a current settler's, and lost all 5.

## Cause

A restore takes a settler's unsigned entries as committed, and tried the settlers in the order of their ids. After a restore that lost or edited entries,
two chains of committed entries exist, and nothing recorded which one a spool held. The same mistake had three more forms:

- An old settler's unsigned seal preceded every spool.
- An old replica preceded a current spool, and could make the report say `complete`.
- After a gap, where no hash links an entry to its predecessor, the old chain could continue the new one.

## Fix

Each journal's spool has a file `spool/JOURNAL.epoch`, which is renamed and deleted with it, by earlier releases too. A restore tries the sources of the latest
epoch first, and a spool without that file last. It ignores a replica whose committed entries conflict with a later epoch's spool, and counts that epoch as used.
A source that has shown another chain cannot continue one after a gap.

Ignoring every spool of an earlier epoch was rejected: its entries were acknowledged, and may be the only copy of those before the fork. Telling the
chains apart by content was rejected too, because a metering journal does not record its epoch.

## Cost

One small file for each journal. No format version changes, since no release requires the file. Two spools that earlier releases wrote are still tried by settler id.
If nothing of a journal survives from the later epoch, the restore takes the earlier one's entries and reports that journal as not complete.

## Test

`RestoreSpoolEpochTest`.
