# An unmounted archive was taken for an empty one

## Found

A model that read the archive code suspected it. In a system test, settlers on an empty mount point reported no failure.
By the code, they then report progress for files on their own disks, and replicas delete the entries.

## Cause

A missing directory and a missing object were the same to `DirectoryArchive`, which creates directories as it writes.

## Fix

Once a settler or one of its peers has archived a seal, every access to an absolute archive directory without
`manifests` fails. A cluster whose archive was never mounted cannot be detected this way.

## Cost

An administrator must create `manifests` in an empty replacement archive.

## Test

`SettlerReadinessTest.doesNotArchiveToTheEmptyMountPointOfAReplacedHost`.
An archive that was never mounted is the expected failure
`ArchiveErrorTest.doesNotArchiveToAMountPointThatWasNeverMounted`.
