# `audit` raised `overdue` against a stale listing

**Found by.** A model that saw it on a loaded machine. The test below reproduced it.

**Symptom.** After a long verification, a statement that had been published meanwhile was reported as overdue.

**Cause.** The deadline was compared with the time after the verification.

**Fix.** It is compared with the time before the listing.

**Cost.** A true alarm can come one poll later.

**Test.** `AuditStatementsCommandTest`
