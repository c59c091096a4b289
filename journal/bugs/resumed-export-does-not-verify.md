# A resumed export exited 0 with a bundle that did not verify

**Found by.** A model that tested the audit tools on a real cluster.

**Symptom.** An export was interrupted, and resumed after an enrolment and a correction. Both verifiers rejected the registry.

**Cause.** The first attempt left a `registry.entries` that settlers had since merged into a later one, and verifiers join every
such file.

**Fix.** The downloader deletes each `registry.entries` and `chain.entries` that the listing lacks. It leaves all other files.

**Cost.** None.

**Test.** `BundleDownloaderTest.removesOnlyTheFilesOfAnEarlierAttemptThatAVerifierWouldRead`
