# A fast cease refuses instructions in the second before its `issued_at` (open)

- **Found by** a model that checked recorded histories, by reading the code.
- **Symptom.** After a cease that fast clocks admitted, correctly dated instructions are `out_of_order` for the one second before its `issued_at`, unless the region accepted another in between.
- **Cause.** Within 1 s of journal time, `InstructionDecision.isOrderedBy` cannot tell that cease from an instruction with a permitted clock lead.
- **Not fixed,** and no change was tried. It needs each region's time of acceptance in the replicated state. The refusal is journaled and safe, and a new instruction is accepted a second later.
- **Test.** `WrongJournalTimeTest.correctInstructionIsAcceptedWhenJournalTimeNearsACeaseThatWasAhead`, expected to fail.
