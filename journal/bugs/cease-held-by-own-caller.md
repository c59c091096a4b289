# A caller's other requests refused or held its cease

- **Found by** a model that compared the documents, and one that read the leader's queue.
- **Symptom.** Beyond 2,000 requests a second, a cease got 429. In an overloaded journal, it waited for the queued instruction that it named as
  `after`, as each cease of `OperatorClient` does. A cease with a future start passed an immediate one, which was then refused `out_of_order`.
- **Cause.** The rate was checked before the body was read. The queue let a stop pass everything but its predecessors, whatever its start.
- **Fix.** The submission endpoints refuse only after parsing, and not if there is a cease or cancellation. A cease that is due passes its `after`
  chain, which issue times or an overtake then refuse in its regions. It does not pass a predecessor that was issued later, which would run.
  A future cease passes no cease. `OperatorClient` lets an immediate cease wait 100 ms for a missing predecessor, instead of 3 s.
- **Kept.** A batch is journaled in order, and a cancellation waits for its predecessors. A second model judged the three remaining waits of a cease to be right.
  The order of a batch and the wait of `after_timeout_ms` are promised, and the sender chooses both. A later-issued predecessor that was passed would be accepted after the cease, which reorders them.
- **Cost.** An operator's submissions are parsed beyond its rate limit, and its stops had no limit until `stream-of-ceases-stalls-dispatch.md`. A passed instruction for other regions is journaled after the cease.
- **Tests.** `RequestLimitTest.exemptsOnlyStopsFromTheRateLimit`, `SubmissionOrderTest.ceasePassesTheQueuedInstructionsThatItFollows` and
  `futureCeaseDoesNotPassAnImmediateOne`, `OrderedSubmissionTest.ceaseWaitsOnlyForTheDefaultTimeout`.
