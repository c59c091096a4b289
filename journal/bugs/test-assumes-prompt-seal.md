# A test assumed that a seal follows its period at once

**Found by.** A CI run, after several in which the test had passed.

**Symptom.** `StatementPublicationTest.accountsForEveryPeriodAndInstruction` verified the period after the one whose seal holds an instruction's entry. It expected that period to bill the instruction, but its net was 0.

**Cause.** Inferred from that output: periods last 2 s in this test, and a seal that is over 2 s late holds entries of instructions that start two periods after its own. The product was right.

**Fix.** The test takes a period that has delivered energy, if that is later, and takes its later bundle from a later seal. Its assertions are unchanged.

**Cost.** None.

**Test.** That test.
