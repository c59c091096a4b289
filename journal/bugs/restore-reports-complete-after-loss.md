# A restore reported `complete` after a loss

## How it showed

A model that tested the restore lost all hosts. Both journals were reported complete, although the statements lacked
acknowledged readings of every battery.

## Cause

The directories that `cluster init` or an earlier restore wrote stay in the cluster directory, while nodes run on copies.
They were counted as members of a majority.

## Fix

A directory counts only if its metadata has been rewritten, which a replica does when it stores a leader's term. An earlier
restore's output still supplies entries. If a disk of an earlier epoch has an entry that such unused output lacks, the
command refuses and says how to use that disk. It cannot choose by itself, because nodes may have run on copies of the
output.

## Cost

A replica that never started no longer counts, which can only turn `complete` to false.

## Test

`RestoreDirectoriesTest.doesNotCountFormattedDirectoriesTowardCompleteness`,
`doesNotCountTheOutputOfAnEarlierRestoreTowardCompleteness` and `refusesToIgnoreADiskThatWasFoundAfterARestore`.
