# A fast cease refuses instructions in the second before its `issued_at`

- **Found by** a model that checked recorded histories, by reading the code.
- **Symptom.** After a cease that fast clocks admitted, correctly dated instructions are `out_of_order` for the one second before its `issued_at`, unless the region accepted another in between.
- **Cause.** Within 1 s of journal time, `InstructionDecision.isOrderedBy` cannot tell that cease from an instruction with a permitted clock lead.
- **Fix.** The leader keeps each region's time of acceptance, in place of one time for all regions. A cease that was ahead orders the second before its `issued_at` only in the 6 s after that, in which journal time may have stepped to a right clock. A new leader counts from its election, so it still refuses if it was elected in those 6 s.
- **Test.** `WrongJournalTimeTest.correctInstructionIsAcceptedWhenJournalTimeNearsACeaseThatWasAhead`.
