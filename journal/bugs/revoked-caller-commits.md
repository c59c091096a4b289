# A request committed after its caller's revocation

- **Found by:** a model that tested the operator's clients.
- **Symptom:** an api node was paused while an identity was revoked through another. Ceases and retirements that were sent to it 2 s later committed when it resumed.
- **Cause:** only the api node checked the certificate, against a copy that it polls, and only when the headers arrived.
- **Fix:** each call carries the caller's identity, serial number and time of issue, also for a console session. The leader checks them against the applied revocations at
  the request's turn (`CallPreconditions`), and the api node answers 403. An instruction that already has an entry still gets its outcome.
- **Cost:** two components of `DispatchCall` and a reply type, in format version 3.
- **Tests:** `CallPreconditionsTest`, `OperatorApiTest.ignoresAChangeThatDirectlyFollowsItsCallersRevocation`.
