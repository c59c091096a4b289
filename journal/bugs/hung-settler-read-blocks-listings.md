# One settler's hung read blocked listings that had a majority

- **Found by** a model that checked recorded histories, by reading the code.
- **Symptom.** A listing, or a request for something absent, never ended while one settler kept answering `InProgress`, as it does if a read of a manifest hangs.
- **Cause.** Each `InProgress` reset the timeout of `PendingQuery`.
- **Fix.** Once a majority has answered, a listing waits 5 s more and another query 45 s. The slow settler then counts as down. A query without a majority still waits for it.
- **Test.** `PendingQueryTest.listingWithAMajorityWaitsForASlowSettlerButNotForAHungOne` and `reportsAbsenceFromAMajorityWhenOneSettlerIsHung`.
