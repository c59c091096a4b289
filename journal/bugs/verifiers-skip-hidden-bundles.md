# Both verifiers passed a tree with bundles that they had skipped

**Found by.** A model that tested the auditor's tools.

**Symptom.** Exit 0, although an altered bundle was inside another bundle, in an unreadable directory, or behind a link to an unmounted volume.

**Cause.** The search stopped at the first bundle, and took what it could not list for a plain file.

**Fix.** It continues inside a bundle. An unreadable directory or a broken link counts as a bundle, and so fails. `lost+found` is exempt, and so are a bundle's own unused files and names that start with a dot.

The first fix still skipped `seals` and every directory whose name starts with a dot, as a model that tested settlement saw. Both are now searched.
Only the known names of snapshots, trash and attributes are not, because they hold outdated or partial copies of the same bundles.

**Cost.** An unrelated broken link or unreadable directory in the tree fails the run. So does a damaged copy of a bundle that another tool keeps in a dot directory.

**Test.** `VerifierCommandsTest.examinesABundleInsideAnother`, `examinesABundleBelowSealsOrADotDirectory`, `skipsSnapshotsTrashAndInaccessibleDotFiles` and `failsOnALinkWhoseTargetIsMissing`. The unreadable directory was checked only with the finder's script, since tests may run as root.
