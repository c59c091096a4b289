# An invoice's checkpoint counted periods that were never invoiced

**Found by.** A model that tested the auditor's tools.

**Symptom.** Periods 0 to 2 were invoiced for 33 pence, after seal 5 had corrected one. With that checkpoint, an invoice of periods 0 to 9 had a `previous_pence` of 66.

**Cause.** `previous_pence` was the total as of a seal, and that seal had also closed periods 3 to 5. A checkpoint does not record the periods of its invoice.

**Fix.** `invoice` and both verifiers take the earlier invoice's periods as `--invoiced-periods FIRST-LAST`, and `invoice` prints that argument beside the checkpoint to store.
Other periods have no previous revision. A first attempt had only changed the guide.

**A limit.** Without the option the figure is still the total as of the seal. No program can do better: invoices of periods 0 to 2 and of 0 to 5 name the same checkpoint,
so one later command line would need two answers. Refusing a bare checkpoint was rejected, because it would stop the released and correct uses: an invoice of the same periods, or of a month to date.

**Cost.** One more value to store with an invoice.

**Test.** `InvoiceCommandTest.countsOnlyInvoicedPeriodsAsPrevious`, and `SpanAuditTest.countsOnlyThePeriodsOfTheEarlierInvoiceAsInvoiced` for both verifiers.
