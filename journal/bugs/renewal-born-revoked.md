# EST gave a valid battery a certificate that was already revoked

- **Found by:** a model that tested the revocation fixes.
- **Symptom:** a battery renewed one certificate twice, and the unused renewal's serial number was revoked. The other renewal still connected. Renewing it
  returned 200 and a revoked certificate, with which the battery could neither connect nor renew.
- **Cause:** both renewals have the same generation, and `RevocationList` [covers every later generation](renewal-survives-revocation.md) above a revoked
  serial number. `RenewalServer` did not check the certificate that it had signed.
- **Fix:** `RenewalServer` checks the new certificate before it records or returns it, and answers 403 if it is revoked. The device keeps its valid certificate.
  `RevocationList` is unchanged, so the later renewals of a revoked certificate stay revoked.
- **Cost:** that device cannot renew by EST. An administrator must issue it a new certificate before its current one expires. If it renewed again before the
  revocation, its current certificate is still revoked with the unused one. Both now take [17 renewals](revocation-ends-sibling-renewal.md).
- **Test:** `RenewalServerTest.refusesARenewalThatWouldAlreadyBeRevoked`.
