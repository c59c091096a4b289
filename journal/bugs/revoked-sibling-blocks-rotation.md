# A revoked renewal hid its siblings' renewals from `authority status`

**Found by** a model acting as a tester.

**Symptom.** One renewal was revoked, and the device renewed its own first certificate twice. `authority status` said that it had no new certificate, so the rotation could not continue.

**Cause.** The api node's record of a renewal lacked its predecessors, so any revoked serial number of an earlier generation counted as one.

**Fix.** The record has a `predecessors` column. A record of an earlier release gets it at the device's next renewal.

**Test.** `CertificateRenewalTest.recordsThatARenewalDoesNotFollowItsRevokedSibling`.
