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

A local cluster still took an unmounted directory for a new archive, so the commands now skip one below a mount point of `/etc/fstab` that is not mounted.
Refusing every empty directory was built and withdrawn: two system tests needed a new step, as would any script that creates the
directory and then runs `cluster init`, as every release's guide allows. A mount point that `/etc/fstab` lacks cannot be told from such a directory.

## Cost

An administrator must create `manifests` in a new or replacement archive. Until then, a new cluster publishes only once all its
settlers have started.

## Test

`ArchiveErrorTest.doesNotArchiveToAMountPointThatWasNeverMounted` and `doesNotConfirmAnEmptyHistoryFromAnEmptyMountPoint`,
`RestoreArchiveTest.createsALostLocalArchiveAgain` and `SettlerReadinessTest.doesNotArchiveToTheEmptyMountPointOfAReplacedHost`.
`ClusterInitializerTest.createsAnArchiveOnAConfiguredMountOnlyWhileThatIsActive` covers local clusters, and
`doesNotCreateAnArchiveInAnEmptyMountPoint` is the expected failure.

**Later.** [A marker, and a directory for each epoch](../archive-identity.md), replaced this and closed what was open.
