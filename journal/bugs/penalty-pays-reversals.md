# A higher `non_delivery_price` paid more reversals

**Found by.** A model that read `pay-as-instructed/3` before its release.

**Symptom.** With reversals of 389 pence, a fleet that delivered 2,000 J in the whole period earned 0 pence at the default penalty, and 56 at the highest.

**Cause.** The [limit on paid reversals](delivering-fleet-charged-for-reversals.md) valued delivered energy at the rate of the non-delivery charge.

**Fix.** It is valued at the greatest absolute price among the reversals. Its own price was rejected: a fleet that delivers cheap imports would be charged for reversals that it followed.
That was [still wrong](peak-price-pays-reversals.md).

**Cost.** Two golden bundles of the unreleased `/3` were written again. The stress benchmark was not repeated.

**Test.** `SpanSettlementTest.paysNoMoreReversalsUnderAHigherNonDeliveryPrice`; `PythonVerifierTest` compares the verifiers.
