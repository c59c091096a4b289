# A joined file lost a first part that had decimal commas

**Found by.** A model that tested the fix for joined files.

**Symptom.** A day of prices with semicolons and decimal commas was joined to a day with commas. The import took only the second day, and exited 0.

**Cause.** The second header was chosen. Split at their commas, the rows above it did not resemble data, and a differing header was looked for only below.

**Fix.** A differing header is refused on either side.

**Cost.** None.

**Test.** `MarketCsvTest.refusesAJoinedFileWhoseFirstPartHasDecimalCommas`.
