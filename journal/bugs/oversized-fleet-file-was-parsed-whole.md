# An oversized fleet file took 90 s and 8 GB to refuse

- **Found by:** a model acting as a tester.
- **Symptom:** an api node parsed a file of 20,000,000 rows before it refused their number, and some acknowledgements took over 500 ms meanwhile.
- **Cause:** the rows were counted after parsing and sorting.
- **Fix:** `FleetCsv.checkLineCount` first counts the lines that have a value, in one pass over the bytes.
- **Test:** `CsvReaderTest.refusesTooManyRowsWithoutParsingThemAndCountsNoEmptyRow`.
