# A renewal survived the revocation of its predecessor

- **Found by:** a model that reproduced the known issues.
- **Symptom:** the holder of a copied battery key renewed by EST. After the issued certificate's serial number was revoked, the renewal connected and renewed again.
- **Cause:** a renewal had a random serial number, and nothing tied it to its predecessor's.
- **Fix:** a renewal's serial number is its predecessor's, incremented above 32 random low bits. `RevocationList` treats later generations in the range above a
  revoked serial number as revoked.
- **Not chosen:** an extension that lists the predecessors. It needs a bound, which a key's holder can pass by renewing repeatedly.
- **Cost:** revoking a replaced certificate also shuts out the device's own renewal. Renewals from before the fix have random serial numbers, and only a revocation of
  the identity, or of their own number, covers them.
- **Test:** `RevocationsTest.revokesTheRenewalsOfARevokedSerialNumber`.
