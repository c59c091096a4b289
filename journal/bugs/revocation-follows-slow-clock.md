# An api node whose clock was behind revoked too few certificates

**Found by.** A model that read the revocation code.

**Symptom.** `POST /v1/revocations` without `issued_until` answered 200 with a cutoff 30 minutes in the past, on a node that was behind by that much.

**Cause.** The default, and the limit of an explicit value, came from the api node's own clock.

**Fix.** Both use that clock, clamped to between journal time and 60 s later. An explicit value within the limit of the own clock needs no query.

**Cost.** One query before such a revocation.

**Test.** `RevocationClockTest`.
