# An unmounted archive below a symbolic link was created on the wrong disk

**Found by.** A model that tested settlement, by reading the code.

**Symptom.** If `/etc/fstab` named the mount point through a link, `cluster init` and `restore` took the unmounted directory for a new archive.

**Cause.** `MountTable` resolved the links in the archive's path, but not those in the mount point.

**Fix.** It resolves both. A mount point that is listed as active is not resolved, because an unreachable network mount would block.

**Test.** `ClusterInitializerTest.resolvesLinksInAConfiguredMountPoint`.
