# A billed booking needed no receipt if it was cancelled

**Found by.** A model that tested the audit tools on a real cluster.

**Symptom.** `gb-balancing/2` billed 250 pence for a cancelled booking. Both verifiers passed its period without its receipt, and
`explain` did not know its id.

**Cause.** They read the spans in force, while the algorithm bills displaced ones too. `gb-balancing/1` had the same gap.

**Fix.** The receipt check and `explain` use `PeriodInputs.listBilledInstructions`. The Python verifier and the specification have
the same rule.

**Cost.** An auditor must keep the receipts of cancelled bookings.

**Test.** `BookingAuditTest.aCancelledBookingThatIsBilledNeedsAReceipt`, `explainsACancelledBookingThatIsBilled` and
`aReplacedBookingNeedsAReceiptUnderTheFirstVersion`
