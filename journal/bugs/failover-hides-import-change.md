# After a failover, an import reported a changed price as unchanged

**Found by.** A model that tested the tools of operators and auditors.

**Symptom.** While the dispatch leader paused 12 times, 3 of 2,657 imports of a new price were answered with `unchanged_count` 1.

**Cause.** The entry committed and its reply was lost. The next leader compared the resent entry with its own effect. Fleet imports do not share this, because their results are replicated under an import id.

**Fix.** The api node first gets a preview, and the leader journals the entry only if its results equal that preview. If a later term finds a value unchanged,
the api node reports the change that it had previewed. Replicated results were not chosen, since they need an entry type and snapshot state.

**Cost.** A new command, and one more round trip for each period that changes. Two equal imports during a failover can both report the change. A client that repeats
its request, as the command does when an api node fails, still finds the values of its first request unchanged.

The [replicated record of an import](repeated-import-hides-changes.md) has since replaced the preview, and removed these costs.

**Test.** `MarketInputTest.reportsAChangeWhoseReplyWasLostInAFailover` and `reportsNoChangeThatAConcurrentImportMade`.
