# A settler took a silent peer or archive for an empty one

## Found

A model that tested the operator's tools found it. After an upgrade, a settler that started before its peers computed a
seal that they had published in the old layout, disagreed with them, and never became ready. By the code, two settlers on empty disks
also answered listings during an archive outage.

## Cause

The settler counted as caught up after one attempt to fetch manifests, whether or not any source had answered.

## Fix

It lists and replays only after a fetch during which it reached a majority of the settlers. If it still has no seal, the
archive or all peers must have answered. Until then it follows the journals and archives, so that exclusions are still
saved.

## Cost

A start takes at least one more attempt of a second. A new cluster publishes nothing while both the archive and a
settler have been down since its start.

## Test

`SettlerReadinessTest.doesNotListStatementsFromTwoEmptyDisks`. The upgrade case needs the previous release, and is not
in the suite.
The test's final form was not run against the old code.

An empty mount point also [confirmed an empty history](unmounted-archive.md).
