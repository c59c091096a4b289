# A node that loaded a renewed certificate trusted any ca.pem beside it

- **Found by:** a model that read the code while it tested the clients. The test below confirmed it.
- **Symptom:** with another cluster's `ca.pem` in its directory, a node refused its own cluster's clients after the next renewal.
- **Cause:** `TlsProvider` verified the new certificate against the old authority, and then built its contexts from the file.
- **Fix:** the certificate must verify against both. A change of `ca.pem` also starts a reload, so correcting that file completes the renewal.
- **Cost:** none.
- **Test:** `NodeContextTest.keepsItsAuthorityIfARenewalComesWithAnother`.
