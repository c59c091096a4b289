# A stop that passed a backlog let its successors be reordered

- **Found by** a model that tested the order of pipelined requests.
- **Symptom.** A stop K, A after K, and B after A had one issue time. B arrived first and was queued, and K passed it. B was accepted, and then A, whose power the battery followed.
- **Cause.** K's overtake of the queue named B. Every overtake was read as "follows", so A seemed to follow B through K, and was exempt from B's overtake.
- **Fix.** Only an overtake whose `after_id` already had one passes on that exemption. A queued request has none yet.
- **Rejected.** Ignoring cycles through A misses a longer chain, in which B awaits a request after A. A new field would change a released entry.
- **Cost.** If X stops waiting for Y, and Y later stops waiting for Z, a successor of X with the same issue time is refused in Y's regions until Z is decided.
- **Test.** `SubmissionOrderTest.refusesAnOvertakenSuccessorOfACeaseThatPassedTheQueue`.
