# An import of joined files dropped or misread one part

**Found by.** A model that tested the fixes to the imports.

**Symptom.** Files with semicolons and with commas, joined by `cat`, enrolled half of their batteries. A second header with `bid` and `offer` exchanged swapped the prices. A second JSON document with the other spelling of the columns was skipped as an unknown unit. Each exited 0.

**Cause.** The check for data above the header used one separator and raw text. A second header was a row of an unknown unit. Only the first spelling of a column was read.

**Fix.** The check splits a short row by any separator, and normalizes it. A header that differs from the first is refused. A value is taken from whichever spelling has one.

**Cost.** None.

**Test.** `CsvReaderTest.refusesDataAboveTheHeaderWithAnotherSeparatorOrGrouping` and `MarketCsvTest.refusesJoinedFilesWhoseColumnsDiffer`.
