# Both verifiers passed a tree with bundles that they had skipped

**Found by.** A model that tested the auditor's tools.

**Symptom.** Exit 0, although an altered bundle was inside another bundle, in an unreadable directory, or behind a link to an unmounted volume.

**Cause.** The search stopped at the first bundle, and took what it could not list for a plain file.

**Fix.** It continues inside a bundle, except in `seals`. An unreadable directory or a broken link counts as a bundle, and so fails. `lost+found` is exempt, and so are a bundle's own unused files.

**Cost.** An unrelated broken link or unreadable directory in the tree fails the run.

**Test.** `VerifierCommandsTest.examinesABundleInsideAnother` and `failsOnALinkWhoseTargetIsMissing`. The unreadable directory was checked only with the finder's script, since tests may run as root.
