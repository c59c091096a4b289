# The old machines adopted the seals of an abandoned restore

**Found by.** A model that tested the operator's tools.

**Symptom.** A restored cluster ran for five seals and was abandoned for the old machines. Their settlers adopted its manifests from the archive, served its statements and
published nothing more. They also reported its cuts as archived, so replicas could have deleted entries that were in no archive.

**Cause.** Both epochs share the keys and the archive. A settler adopts any manifest with valid signatures, and replicas delete by index alone.

**Fix.** A settler reports archive progress only once its own journal has delivered that signed seal, or a later one. Nothing is deleted, so the cluster recovers when the other
epoch's seals are moved away, as the guide now says.

**Still open.** The settlers adopt and serve those statements until then. A settler must answer from the archive before it reaches any replica, and a manifest names no epoch, so it cannot
tell at adoption. Discarding signed statements automatically once the journal differs was rejected: they were published, and only the administrator can choose between two histories.

**Cost.** After a restart, a settler's first report waits for one entry from the dispatch journal.

**Test.** `StatementStoreTest.doesNotConfirmTheSealOfAnAbandonedRestore`, whose last assertion is expected to fail, and `confirmsASealOnceTheJournalHasDeliveredItOrALaterOne`.
Both were first run without the fix in a later review, and failed. The first also fails if only the comparison of the hashes is removed. They test the store alone, not the report in `Settler`.

**Later.** [A marker, and a directory for each epoch](../archive-identity.md), replaced this and closed what was open.
