# An unmounted archive was taken for an empty one

## Found

A model that read the archive code suspected it. In a system test, settlers on an empty mount point reported no failure. By the
code, they then report progress for files on their own disks, and replicas delete the entries. In a unit test, an empty mount
point also confirmed to a settler with an empty disk that nothing was published.

## Cause

A missing directory and a missing object were the same to `DirectoryArchive`, which creates directories as it writes.

## Fix

Every access to an absolute archive directory without `manifests` fails. If every host is a loopback address, `cluster init` and
`restore` create it, so that local clusters need no new step. Otherwise they name the step.

The first fix required `manifests` only once a settler or its peer had archived a seal. That missed an archive that was never
mounted, and left a local cluster without an archive after a restore that had lost it. Comparing file systems was rejected by
argument: a bind mount of an empty mount point looks mounted.

## Cost

An administrator must create `manifests` in a new or replacement archive. Until then, a new cluster publishes only once all its
settlers have started.

## Test

`ArchiveErrorTest.doesNotArchiveToAMountPointThatWasNeverMounted` and `doesNotConfirmAnEmptyHistoryFromAnEmptyMountPoint`,
`RestoreArchiveTest.createsALostLocalArchiveAgain` and `SettlerReadinessTest.doesNotArchiveToTheEmptyMountPointOfAReplacedHost`.
