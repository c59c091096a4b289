# A one-shot audit without a statement was never overdue

**Found by** a model that read the code.

**Symptom.** An audit that ran from cron, and had never verified a statement, wrote fresh metrics without an alarm for ever.

**Cause.** It measured the wait from the start of its process.

**Fix.** It measures it from the creation of the state directory's lock file.

**Test.** `AuditStatementsCommandTest.raisesOverdueIfNoRunHasVerifiedAStatement`.
