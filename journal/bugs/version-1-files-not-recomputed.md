# Lost files of format version 1 could not be recomputed

## How it showed

The model that wrote `archive-integrity.md` listed it as open. With every copy of one seal's `schedule.state` and
`bundle.state` deleted before an upgrade, the settlers did not repair them.

## Cause

A manifest fixes each file's digest, and the present code encodes those files differently. It also merges registry files, and
stores most corrections without their statement and CSV.

## Fix

If the computed file lacks the manifest's digest, `Version1Files` computes it in the first layout. A lost `totals.state` of
that age is still only rebuilt in memory, which is all that a correction needs.

## Cost

A second replay of that seal, only when such a file is lost.

## Test

`StoreUpgradeTest.recomputesTheFilesOfTheFirstRelease` compares 80 files with those that the first release wrote.
