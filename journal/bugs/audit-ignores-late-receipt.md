# `audit` ignored a late receipt after others had left the file

**Found by.** A model that tested the audit tools on a real cluster.

**Symptom.** After one verified receipt was replaced by a late one, the alarm stayed, and the receipt was not compared. Periods
that were first verified without `--receipts` were not compared either.

**Cause.** A period was compared again only if the number of receipts in its range had grown.

**Fix.** The state holds a digest of the receipts that were compared. A new comparison keeps the earlier one's confirmations and
mismatches. A signed receipt also ends the alarms of later periods permanently, where it used to mask them only while it was in
the file.

**Cost.** Removing some of a period's receipts downloads that period again. So does the first run on an older state, for the
receipts that are still in the files.

**Test.** `StatementPublicationTest.comparesALateReceiptAfterTheVerifiedOnesWereRemoved` and
`comparesPeriodsThatWereAuditedWithoutReceipts`
