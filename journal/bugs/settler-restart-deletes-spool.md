# A settler's restart deleted the last copy of acknowledged entries

## Found

A model that tested the restore stopped one host, had 10 instructions accepted, destroyed the other two hosts and restarted the
surviving settler. The restore lost all 10. Without the restart it lost none. The same model read that a restarted settler did not
follow an added shard until the next seal.

A test for the fix showed a third way to lose the spool: after a settler had caught up on several seals, a restore could not read it.

## Cause

- Each replay session deleted the spool before any replica had answered.
- A session learned of added shards only from the next seal.
- If a seal took less than half of a spool file, the sealed bytes stayed at its start. Only the settler's memory held that offset, and a
  restore expects the headers and the payloads to start at the same entry.

## Fix

- A session renames each journal's spool to `spool/retained.*`, which a restore reads last. It is deleted once its last entry arrives
  again, or a conflicting one after a restore. If such a copy exists, the shorter spool is deleted in its place, so restarts add no third one.
- A session follows the journals of the last seal, and those of each shard addition after it.
- Once no further seal waits, the sealed bytes are removed from the files.

Deleting the old spool at the first entry that arrives was rejected by argument: the surviving replica lags in exactly this case, and
delivers only a prefix. Continuing the old files was rejected too, because they are not synced and may predate a restore.

## Cost

Until a restarted settler has received its spool again, it needs that space twice. This fix left two limits:
[a disk without that space](low-disk-deletes-retained-spool.md), and [a backlog of seals](restore-cannot-read-spool-with-backlog.md).

## Test

`RestoreSpoolTest`.
