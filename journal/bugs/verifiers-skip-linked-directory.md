# Both verifiers skipped a linked directory of bundles

**Found by.** A model that tested the fix for nested bundles.

**Symptom.** The last period, with an altered statement, was behind a symbolic link two levels down. Both exited 0.

**Cause.** Deep links were not followed, to bound cycles.

**Fix.** Only a link to a directory that is being searched is left out.

**Cost.** None.

**Test.** `VerifierCommandsTest.followsALinkToADirectoryButNotACycle`.
