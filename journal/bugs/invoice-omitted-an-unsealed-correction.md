# `invoice` omitted a meter correction that awaited the next seal

- **Found by:** a model acting as a tester, in a month end.
- **Symptom:** the correction's state was `applied`, and `invoice` printed the uncorrected amount and exited 0.
- **Cause:** a listing names only the corrections that a published seal yields.
- **Fix:** `invoice` gets the approved corrections from the dispatch leader, and fails unless each one of its span, or of the day before, was in a revision before the last seal. A tester showed that the first seal is not enough, since revised baselines follow in the next.
- **Cost:** it needs a dispatch leader.
- **Tests:** `InvoiceCommandTest.printsNoInvoiceThatLacksAnApprovedCorrection`.
