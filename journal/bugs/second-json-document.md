# A market import ignored a file's second JSON document

**Found by.** Two models, one that tested the clients and one that tested the reports.

**Symptom.** Two downloads in one file offered 120 and 300 GBP/MWh. The import exited 0, and both periods had 120.

**Cause.** The reader stopped at the end of the first array.

**Fix.** It reads every document. A document without records, an element that is no record and a repeated member are refused.

**Cost.** None.

**Test.** `MarketCsvTest.readsEveryJsonDocumentOfAFile`.
