# Revoking one renewal ended renewal for its siblings

- **Found by:** a model that tested the revocation fixes.
- **Symptom:** a battery renewed one certificate twice, as after a lost answer. Once the unused renewal was revoked, the other could not be renewed.
- **Cause:** a serial number holds only a [generation](renewal-survives-revocation.md), so every later generation counted as a successor of the revoked one.
- **Fix:** a renewal lists the low 32 bits of its latest 16 predecessors' serial numbers (`PredecessorExtension`). A revoked serial number of a listed generation covers it only if
  they match. Beyond the list, the generation alone decides as before, so renewing repeatedly escapes nothing.
- **Not chosen:** an extension with its own object identifier, since the project has no arc. An unbounded list would let a device grow its certificate without limit.
- **Cost:** about 30 bytes for a first renewal, and 9 for each further one up to 16. The 17th renewal after a revoked sibling is still refused with 403. Gateways of format version 3 ignore the list.
- **Why some such limit is unavoidable:** a gateway decides from the certificate and the revocations alone, and the api nodes keep only each device's latest renewal. Any predecessor may be revoked later, and
  must then be told from a sibling that was issued independently. That takes at least one bit for each predecessor, so a certificate of bounded size fails for some number of them. It must then refuse,
  or a thief escapes a revocation by renewing often. 16 yearly renewals exceed a battery's life.
- **Test:** `RevocationsTest.keepsTheRenewalsOfASiblingOfARevokedRenewal`, and `revokesTheRenewalsOfARevokedSerialNumber` with 40 generations. `RenewalServerTest` now reaches its refusal at the 17th renewal.
