# An import dropped the rows above the header

**Found by.** Two models, one that tested the clients and one that tested the reports.

**Symptom.** A fleet file that had gone through `sort` had ten rows above its header. The import enrolled the other ten and exited 0. Market files have the same reader.

**Cause.** Up to 49 rows before the header were taken for titles, whatever they held.

**Fix.** A row above the header is refused, by line, if it has a value for each required column and at least two numbers. Importing such rows was rejected, because a row of totals or an example row would then be enrolled.

**Cost.** A title with that many fields and numbers must be removed.

**Test.** `CsvReaderTest.refusesDataRowsAboveTheHeader`.
