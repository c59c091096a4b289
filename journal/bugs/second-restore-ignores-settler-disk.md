# A repeated restore ignored a settler's disk that the first had lacked

## How it showed

A model acting as a tester restored from the archive, recovered a settler's disk, and restored again before any node ran. The command exited 0 without that disk's five acknowledged instructions.

## Cause

The first restore's output has the later epoch, and takes precedence. Only replicas' disks were checked for entries that it lacks.

## Fix

Spools of an earlier epoch are checked too, by the time of their last entry, since a restore may have changed hashes and indexes. The command refuses, and says how to go on.

## Test

`RestoreSpoolTest.refusesToIgnoreASpoolThatWasFoundAfterARestore`.
