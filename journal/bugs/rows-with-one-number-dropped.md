# Restriction and correction files silently lost rows

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a file of three rows that was sorted with its header, or whose note lacked a closing quote, imported one or two rows with exit status 0. A correction's column `offset_j` was ignored.
- **Cause:** a skipped row counted as data only if it had two numbers, as a fleet's row has. These rows have times and one number, and a list of ids has none.
- **Fix:** one number and a time also mark data, as does an id in a table of one column. A second tester showed that any time within a text was too wide a sign, so a time is a whole field, and a quoted value must have a row's separators. A correction with an unknown column of numbers is refused. Giving skipped rows to the table's own parser was not chosen: it misses an invalid row, and the parsers keep state.
- **Tests:** `CsvReaderTest.refusesToSkipARowWithTimesAndOneNumber` and `refusesAnIdAboveTheHeaderOfOneColumn`; `MeterCorrectionCsvTest.refusesAnUnknownColumnOfNumbers`.
