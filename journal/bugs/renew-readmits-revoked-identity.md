# `certificate renew` gave a revoked identity a valid certificate

**Found by.** A model that reproduced the known issues, as a lead.

**Symptom.** After `certificate revoke battery:NAME`, `certificate renew DIR` exited 0 and wrote a certificate that no revocation covered. A scheduled renewal would so undo every revocation.

**Cause.** The command used only the authority's key. The revocations are in the dispatch journal.

**Fix.** It reads the revocations from the leader, skips each revoked certificate, renews the others and exits 1. Without an answer it renews nothing.

**Not chosen.** A renewal that inherits its predecessor's revocations, as by EST, needs no cluster. But an administrator who then revokes the replaced serial numbers would shut out every node.

**Cost.** A new query and `GET /v1/revocations`. A renewal without a running cluster needs `--no-revocation-check`.

**Test.** `OperatorApiTest.refusesToRenewARevokedCertificate`.
