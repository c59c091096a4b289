# A revoked certificate used up its replacement's rate limit

- **Found by:** a model that tested the operator's clients.
- **Symptom:** a client with a revoked certificate kept reconnecting, and 86 of 100 ceases of a new certificate with the same name got 429.
- **Cause:** `ApiServer` counted requests and connections against the identity before it checked the certificate, and closed a refused connection only at its next sweep.
- **Fix:** it closes such a connection when it opens, and counts only what it admits. The EST port closes a connection after it has refused its certificate.
- **Cost:** a revoked client sees a closed connection instead of a 403. The node's log has the reason.
- **Test:** `OperatorApiTest.refusesEachNewConnectionOfARevokedCertificate`.
