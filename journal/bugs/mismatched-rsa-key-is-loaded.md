# A gateway loaded an RSA certificate without its key

- **Found by** a model that tested [the renewal of the RSA certificate](rsa-certificate-expires-unreported.md).
- **Symptom.** The administrator copied `rsa/certificate.pem` but not `rsa/key.pem`. The gateway logged a successful renewal, and every RSA device failed its handshake.
- **Cause.** Only the elliptic-curve key was compared with its certificate.
- **Fix.** Both are. A running gateway keeps its previous credentials and logs the cause, and a starting one exits with it.
- **Test.** `TlsProviderTest.keepsItsRsaCredentialsUntilTheNewKeyArrives`.
