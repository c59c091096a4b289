# A replaced certificate was reported as never issued

**Found by.** A model that tested the check for [mistyped revocations](revoke-accepts-mistyped-name.md).

**Symptom.** After `certificate renew credentials/operator`, revoking the previous serial number worked but exited 1.

**Cause.** The inventory knew the certificates of `cluster init` only by their files.

**Fix.** `renew` records such a certificate before it replaces it.

**Cost.** None.

**Test.** `OperatorApiTest.refusesToRenewARevokedCertificate`.
