# The console discarded a cease's receipt

**Found by.** A model that tested the console in Chromium.

**Symptom.** After a cease from the console, `audit --receipts` raised an alarm, and the operator could not obtain that receipt.

**Cause.** Only the answer to the submission has it, and the page kept just the index and id.

**Fix.** The page downloads the answer, and offers it again by a link.

**Cost.** One downloaded file for each cease.

**Test.** `ConsoleAccuracyTest.savesTheReceiptOfACease`.
