# A revoked certificate used up its replacement's rate limit

- **Found by:** a model that tested the operator's clients.
- **Symptom:** a client with a revoked certificate kept reconnecting, and 86 of 100 ceases of a new certificate with the same name got 429.
- **Cause:** `ApiServer` counted requests and connections against the identity before it checked the certificate, and closed a refused connection only at its next sweep.
- **Fix:** it counts only what it admits. The API and EST ports close a connection after they have refused its certificate.
- **Failed attempt:** closing the connection as it opens. Two system tests expect the 403 that tells a client the reason.
- **Cost:** none.
- **Test:** `OperatorApiTest.doesNotCountARevokedCertificateAgainstItsIdentity`.
