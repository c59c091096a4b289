# `audit` exited 2 and hid its alarms while a receipt was partly written

**Found by.** A model that tested the audit tools on a real cluster.

**Symptom.** With an open alarm and a receipts file that ended in the middle of a line, `audit` printed no alarm and reported bad
usage.

**Cause.** The files were first read outside the loop that handles read failures.

**Fix.** They are parsed inside it. A missing file or a malformed trust file is bad usage only for an audit that has verified
nothing.

**Cost.** None.

**Test.** `StatementPublicationTest.comparesALateReceiptAfterTheVerifiedOnesWereRemoved`
