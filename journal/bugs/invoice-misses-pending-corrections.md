# A correction was in the new money of neither invoice

**Found by.** A model that tested the audit tools.

**Symptom.** An auditor stored a new checkpoint and ran `invoice`, which gave 0 pence. The next invoice had `previous_pence` 998 at that checkpoint, and no adjustment.

**Cause.** A seal's corrections are published after its checkpoint, and the listing did not show that any were outstanding.

**Fix.** Listings have `pending_periods`, and `invoice` fails while its span has one. It also names the checkpoint that matches its totals.

**Cost.** A new member in the listing and in its message. No invoice covers a period whose correction keeps failing.

**Test.** `InvoiceCommandTest`, and the failing correction in `CorrectionSchedulerTest`.
