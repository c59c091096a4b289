# `certificate revoke` reported success for a mistyped name

**Found by.** A model that worked on the revocations.

**Symptom.** `certificate revoke operator:mistyped` printed that it had revoked every certificate and exited 0, while the intended identity stayed valid. So did a mistyped serial number.

**Cause.** The cluster does not know which certificates exist, and the command did not consult the inventory.

**Fix.** After the revocation, the command looks for the target among the issued and renewed certificates, and exits 1 if there is none. It revokes first, because the inventory lacks the certificates of format version 1.

**Cost.** Revoking such a certificate by name exits 1 although it took effect. With `--api` there is no inventory, and the command says so.

**Test.** `OperatorApiTest.reportsARevocationOfACertificateThatWasNeverIssued`.
