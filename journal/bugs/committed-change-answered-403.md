# A committed change was answered 403

- **Found by** a model that tested stock clients, by reading the code.
- **Symptom.** An administrator's change committed, its answer was lost, and the caller was revoked, perhaps by that change. The api node's resend was answered 403, as if it had had no effect.
- **Cause.** The leader checks the revocation for each copy of a command, and `DispatchClient` took that answer for all copies.
- **Fix.** A resent command that had a ticket is answered 503, which says that it may commit. The caller's repetition gets the 403.
- **Test.** `CallPreconditionsTest.doesNotRefuseTheResendOfACommittedChangeAsRevoked`.
