# A negative instruction index blocked its whole message

**Found by** a model that tested readings.

**Symptom.** One reading with index -1 got 0x99 for the message, in place of the refusal `invalid_instruction_index`.

**Cause.** The decoder rejected the value before the validator saw it.

**Fix.** The decoder passes it on, and `rubicell conformance` checks it itself. It has no cost.

**Test.** `GatewayReportTest.refusesOnlyTheReadingWithANegativeInstructionIndex`.
