# The limit of open calls was answered `no_quorum`

- **Found by** a model that tested stock clients.
- **Symptom.** Of 1,500 concurrent administrative requests, 472 got 503 `no_quorum` although there was a leader.
- **Cause.** `DispatchAccess.forwardCommand` gave that reason for every unanswered command.
- **Fix.** It is `overloaded` while the api node hears from a leader, as for queries.
- **Test.** `DispatchAccessTest`.
