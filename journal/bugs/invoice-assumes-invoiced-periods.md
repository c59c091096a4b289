# `previous_pence` counted periods that were never invoiced

- **Found by:** a model that read the known issues.
- **Symptom:** with `--checkpoint` alone, an invoice showed as billed every period that the checkpoint's seal had closed.
- **Cause:** a checkpoint does not record an invoice's periods, and the default guessed all of them.
- **Fix:** `invoice`, and `verify --invoice` in both verifiers, refuse `--checkpoint` without `--invoiced-periods`. A report of `verify` with a checkpoint alone has no previous revisions. A program that passed only the checkpoint must add the option.
- **Tests:** `SpanAuditTest.refusesInvoicedPeriodsThatAreMalformedOrHaveNoCheckpoint`.
