# `POST /v1/revisions` accepted unknown fields

**Found by.** A model that tested the clients.

**Symptom.** A request with a field was accepted, and the field had no effect.

**Cause.** The endpoint never read its body.

**Fix.** It refuses any field by name.

**Cost.** None.

**Test.** `OperatorApiTest.refusesAFieldInARevisionRequest`.
