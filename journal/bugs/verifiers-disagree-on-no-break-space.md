# The verifiers disagreed on no-break spaces in a trust file

**Found by.** A model that tested the verifiers.

**Symptom.** With U+00A0 at its line ends, Java refused the file and Python accepted it.

**Cause.** Python's `strip` removes four white space characters that Java's keeps.

**Fix.** `TrustFileParser` reads them as spaces.

**Cost.** None.

**Test.** `SpanAuditTest.agreesOnAnEditedTrustFile`.
