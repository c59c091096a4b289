# Certificates under an intermediate authority were accepted

- **Found by:** a model that reproduced the known issues.
- **Symptom:** an intermediate that the cluster's key had signed could certify any role, also after its revocation.
- **Cause:** path validation does not apply a trust anchor's own `pathlen:0`, and only the first certificate of a chain was checked for revocation.
- **Fix:** `Identity.getPeerCertificate`, through which every port passes, refuses a certificate that verifies under the key of another in its chain, unless that one is
  self-signed. It compares signatures, because an intermediate can have the root's name.
- **Cost:** none for a peer that sends one certificate; two signature checks for one that appends the root.
- **Test:** `NodeContextTest.refusesACertificateUnderAnIntermediateAuthority`.
