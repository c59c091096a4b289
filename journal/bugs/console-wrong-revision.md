# A selected revision showed the amount of another

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** With two settlers down, revision 0 stood above revision 2's amount. A link to a revision that does not exist showed the latest.

**Cause.** The statement changed only after a successful listing, and an unknown revision fell back.

**Fix.** A selection is loaded at once, shows its error and is tried again. An unknown revision is reported.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsNoOtherStatementsAmountWhileTheSelectedOneCannotLoad` and `reportsARevisionThatDoesNotExist`.
