# Probes of a hung mount used up the archive's threads

- **Found by** a model that tested the operator's tools, by reading the code.
- **Symptom.** After 256 probes that never returned, about two hours, a new mount at the same path was not used until the settler restarted.
- **Cause.** `TimeoutArchive` started a probe on a new thread after each timeout.
- **Fix.** Each 16 blocked threads double a probe's timeout, so the threads last about a year. A mount that recovers answers the waiting probe at once. One that is replaced is found
  after about a sixteenth of the outage.
- **Test.** `ArchiveErrorTest.usesANewMountAfterALongOutageWhoseCallsNeverReturn`.
