# Overload refused or delayed a cease

- **Found by** a model that compared the documents: two said that a cease is never refused, and two limits had no exception.
- **Symptom.** In the simulated cluster, a cease behind 4,096 unanswered instructions got `overloaded`. While the journal stayed
  at its limit of unapplied bytes, a cease was not decided. A model that tested the core saw 200 amendments of a long
  schedule hold the node thread until an election, and a cease wait 2.9 s.
- **Cause.** The limits on open calls counted all submissions alike, and the leader's one queue stood still during overload. That queue
  also never yielded the node thread for bookings, whose cost is in projected spans and not in setpoints.
- **Fix.** Ceases and cancellations are exempt from the limits on open calls. After 100 ms in the queue, one is decided ahead of all
  that it does not follow, with an overtake if an issue time is equal. Projected spans count towards a turn, and the count spans requests.
- **Failed attempt.** Yielding for 50 microseconds after each booking left the cease at 0.61 s on a loaded machine. Each step of a commit
  and its barrier can then wait for another booking, so the pause now grows with the spans that were projected.
- **Cost.** A batch of bookings over a long schedule takes longer by those pauses. Instructions that a cease passes are refused `out_of_order`. `cease-held-by-own-caller.md` continues this.
- **Tests.** `SubmissionOrderTest.acceptsACeaseBeyondTheLimitOfUnansweredInstructions` and `acceptsACeaseWhileTheJournalIsOverloaded`,
  `BookedEnergyTest.answersAQueryDuringABatchOfAmendments`.
