# An interrupted restore dated later installations

- **Found by** a model that tested the operator's tools, by reading the code.
- **Symptom.** The `node.lock` files of a killed restore stayed. Every copy of the directory that kept modification times began an installation of that same time, so a replacement was not newer than its predecessor.
- **Cause.** `Installations` takes a lock file without `installations.txt` for the first start under format version 1.
- **Fix.** A restore writes a line into the lock files that it creates, and only an empty one dates an installation.
- **Test.** `InstallationsTest.doesNotDateAnInstallationByTheLockOfAnInterruptedRestore` and `RestoreDirectoriesTest.marksItsLockFilesSoThatTheyDateNoInstallationAfterAnInterruption`.
