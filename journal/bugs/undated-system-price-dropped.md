# An import dropped a system price without `createdDateTime`

**Found by.** A model that read the code. The test below reproduced it.

**Symptom.** A row that was added to a download, without that column, lost to the dated row of its period. The import succeeded.

**Cause.** `MarketCsv` sorted a missing time before all others.

**Fix.** The file does not say which row is newer, so it is refused if their prices differ.

**Cost.** None.

**Test.** `MarketCsvTest.refusesAnUndatedSystemPriceThatContradictsADatedOne`.
