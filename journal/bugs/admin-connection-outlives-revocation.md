# A revocation did not close connections to admin ports

- **Found by:** a model that tested the operator's clients.
- **Symptom:** 15 s after a viewer was revoked, its connections to five admin ports were open, and answered 403.
- **Cause:** `AdminServer` checked each request, but never a connection.
- **Fix:** from its first request on, a connection's certificate is checked every 500 ms, and the connection is closed if it is revoked or expired.
  One that sends no request ends at the read timeout.
- **Cost:** one timer for each connection.
- **Test:** `NodeContextTest.closesTheAdminConnectionOfARevokedCertificate`.
