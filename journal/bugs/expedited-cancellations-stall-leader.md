# A batch of cancellations stalled the leader

**Found by** a model that tested the change that lets stops pass a backlog.

**Symptom.** After 200 cancellations in a long schedule, a cease took over 1 s, and the leadership changed.

**Cause.** Their timers were due together, and each projected the schedule without regard to the queue's turns.

**Fix.** Expedited cancellations pause after one turn's work. A cease does not wait for that pause.

**Cost.** A large batch of cancellations takes longer.

**Test.** `SubmissionOrderTest.expeditedCancellationsPauseBetweenTurns`.
