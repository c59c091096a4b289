# Both verifiers passed a directory without examining a bundle below it

**Found by.** A model that tested the tools of operators and auditors.

**Symptom.** If a span's last bundle was one directory deeper than the others, the run passed without it.

**Cause.** Only a child with a bundle's name or content was searched.

**Fix.** Both search the whole tree, except hidden and unreadable directories, `__MACOSX`, and symbolic links below the first level.

**Cost.** A stray damaged bundle in a subdirectory now fails the run.

**Test.** `VerifierCommandsTest.examinesABundleInASubdirectory`, and its counterpart in `test_verifier.py`.
