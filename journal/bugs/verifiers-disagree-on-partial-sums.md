# The verifiers disagreed when only a partial sum exceeded 64 bits

**Found by.** The specification stated it as a limit. The test below reproduced it.

**Symptom.** The Java replay refused three lines of +6, +6 and -6 x 10^18 pence. The Python verifier checks only results.

**Cause.** Java checked each addition, and Python has unbounded integers.

**Fix.** Both algorithms sum with `ExactSum` or `BigInteger`, and check only the members of the statement. Sums of readings remain
64-bit: they cannot overflow with fewer than 2^32 readings in one period.

**Cost.** Not measured.

**Test.** `LargeSumsTest.verifiersAgreeWhenOnlyAPartialSumExceeds64Bits`
