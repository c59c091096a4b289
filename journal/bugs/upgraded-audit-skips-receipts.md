# `audit --receipts` skipped periods that the previous release had verified without receipts

**Found by.** A model that tested the audit after an upgrade.

**Symptom.** A period billed an instruction without a receipt, and `audit --receipts` on the older state exited 0.

**Cause.** That state does not record whether receipts were compared, and a period was compared again only if its range had a receipt.

**Fix.** Such a period is also compared if it was never compared with any receipt. Only instructions of its own range raise an alarm, because the receipts of earlier ranges may have been removed.

**Cost.** The first run with `--receipts` on an older state downloads every period without a receipt again.

**Test.** `AuditHistoryTest.comparesAPeriodThatAnEarlierReleaseVerifiedWithoutReceipts`.
