# `dispatch events` showed a partial cease as complete

**Found by.** A model that tested the clients read it in the code.

**Symptom.** Without `--json`, a cease that had left regions unchanged was printed as a plain acceptance.

**Cause.** The text of an event omitted `skipped_regions`, which has no event of its own.

**Fix.** It prints the line that `dispatch send` prints.

**Cost.** None.

**Test.** `DispatchPrinterTest`.
