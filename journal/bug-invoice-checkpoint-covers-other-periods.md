# An invoice's checkpoint counted periods that were never invoiced

**Found by.** A model that tested the auditor's tools.

**Symptom.** Periods 0 to 2 were invoiced for 33 pence, after seal 5 had corrected one. With that checkpoint, an invoice of periods 0 to 9 had a `previous_pence` of 66.

**Cause.** `previous_pence` is the total as of a seal, and that seal had also closed periods 3 to 5. The guide suggested that it equals the earlier invoice for any span.

**Fix.** The guide says to take adjustments for the same periods, and new periods from an invoice of their own. `invoice` prints that span beside the checkpoint. The figure is unchanged:
it is in the released specification, and no program can derive the earlier span, because an invoice of periods 0 to 5 names the same checkpoint.

**Cost.** None. A checkpoint with another span still gives the total as of its seal.

**Test.** `SpanAuditTest.countsOnlyThePeriodsOfTheEarlierInvoiceAsInvoiced` is expected to fail, in both verifiers.
