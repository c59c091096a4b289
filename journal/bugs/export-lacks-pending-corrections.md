# An export of an honest cluster lacked corrections that `verify` requires

**Found by.** A model that tested the tools of operators and auditors, by reading.

**Symptom.** An export could hold a seal's period without that seal's corrections, which `verify` reports as a withheld revision.

**Cause.** A seal's corrections are published after it, and a seal can be published between two pages of a listing.

**Fix.** `export` fixes its last seal, lists again, and waits for the pending corrections. After 60 s it writes what is published, as evidence, and exits with 1.

**Cost.** A span is listed at least twice.

**Test.** `ExportCommandTest`.
