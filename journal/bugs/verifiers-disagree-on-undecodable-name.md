# The verifiers disagreed below a directory whose name is not UTF-8

**Found by.** A model that tested the verifiers.

**Symptom.** With a bundle below `f\xE9vrier`, the Java verifier failed an intact bundle, and the Python one passed it. With `--json`, the Python one reported a real failure there as a traceback.

**Cause.** `SealedFileReader` opened two kinds of file through `Path.toFile()`, which decodes the name and loses those bytes. Python encoded the undecodable name as strict UTF-8.

**Fix.** Java opens the `Path` itself. Python replaces such bytes in a failure's text.

**Cost.** None measured. The JVM still cannot take such a name as an argument, so name a directory above it.

**Test.** `VerifierCommandsTest.examinesABundleBelowANameThatIsNotUtf8`.
