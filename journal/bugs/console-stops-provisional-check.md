# One failed download left later statements unchecked for provisional prices

**Found by.** A model that read the console.

**Symptom.** While one statement could not be downloaded, every later period stayed "possibly provisional".

**Cause.** Each refresh downloaded the unchecked statements in the same order, and stopped at the first failure or after 2 s.

**Fix.** The statements with the fewest attempts go first.

**Cost.** None.

**Test.** `ConsoleLabelsTest.checksLaterStatementsWhileOneCannotBeDownloaded`, in Chromium.
