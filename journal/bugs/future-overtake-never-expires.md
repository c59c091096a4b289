# The overtake of a request that was issued in the future did not expire

- **Found by** a model that read the ordering code. A test in the simulated cluster confirmed it.
- **Symptom.** A request an hour ahead stopped waiting for its `after`, and was refused `issued_in_future`. Ten seconds later its successor still inherited that overtake, and an
  unrelated instruction of the successor's issue time was refused `out_of_order`.
- **Cause.** The overtake had the refused issue time. Overtakes expire in journal order, so it also kept all later ones in memory and in snapshots until that time.
- **Fix.** Such an overtake has at most the latest issue time that the leader would have accepted. This costs nothing.
- **Test.** `SubmissionOrderTest.overtakeOfARequestThatWasIssuedInTheFutureExpires`.
