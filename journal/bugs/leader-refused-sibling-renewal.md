# The leader still refused the renewal of a revoked renewal's sibling

- **Found by:** a model that tested [the fix for siblings](revocation-ends-sibling-renewal.md), which had only unit tests.
- **Symptom:** the sibling renewed once. Its next renewal got 403, although gateways accepted it.
- **Cause:** the dispatch leader checks a caller's certificate again, and was not told its predecessors.
- **Fix:** `CallerCertificate` carries them, from format version 4. The overload that checked a certificate without them is gone.
- **Cost:** 4 bytes for each predecessor in a device's request to the leader.
- **Test:** `CallPreconditionsTest.refusesTheRenewalOfARevokedCertificateButNotOfItsSibling`.
