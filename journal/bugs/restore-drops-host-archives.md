# The restore procedure dropped the hosts' archives

## How it showed

A model that tested the restore followed `docs/restore.md` on hosts that each had their own archive. The report listed
nothing as lost, and an evicted period's statement then answered 503.

## Cause

The procedure collected only `data` directories, and then moved each whole host directory aside. The command took an absent
archive for an empty one. Journals start from snapshots, so it never read the old seals.

## Fix

The procedure collects each host's archive and leaves it in place. For every signed seal after the archives' last, the
command checks that a settler or a replica still has the entries. Otherwise it refuses, and `--accept-gaps` lists them as
`missing_seals`. Refusing whenever the archive is behind was rejected: an old backup loses nothing while the settlers hold
the rest.

## Cost

One existence check for each file of an unarchived seal. Files below the archive's last manifest are not checked, so the time
stays independent of the cluster's age.

## Test

`RestoreArchiveTest.refusesWithoutTheHostArchiveThatHoldsAnEvictedSeal`, and `needsNoArchiveWhileReplicasHoldEveryEntry`
against a false refusal.
