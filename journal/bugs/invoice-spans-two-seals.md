# A long invoice could miss a correction of its own checkpoint

**Found by.** A model that tested the fixes of `invoice`.

**Symptom.** An invoice of over 500 statements had 111 pence, and the next counted 116 as already invoiced.

**Cause.** A seal was published between two pages of the listing. The invoice named that seal, but lacked its corrections of the first page.

**Fix.** As `export` does, it lists again and takes only the seals of the first listing.

**Cost.** A second listing.

**Test.** `InvoiceCommandTest`.
