# The verifiers gave different results for the same arguments

**Found by.** A model that tested the audit tools on a real cluster.

**Symptom.** They disagreed on UTF-16 receipts, a null outcome, `--threads` and three edits of the trust file. The tests added
repeated JSON members, `NaN` and a frontier without its final line feed. Both failed on a saved 403 answer among the receipts.

**Cause.** Each verifier followed its libraries, and the specification left most of these cases open.

**Fix.** The specification decides each case. Files as users save them are accepted, ambiguous ones are refused, and an error of
the API among the receipts is skipped.

**Cost.** The Python verifier takes no abbreviated options.

**Test.** `SpanAuditTest.readsReceiptsInUtf16` and the `agreesOn` tests
