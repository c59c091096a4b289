# Two stray quotes merged the rows between them

**Found by.** Two models, one that tested the clients and one that tested the reports.

**Symptom.** With the note `"The Lodge` in row 3 and `19" rack` in row 18, an import enrolled 5 of 20 batteries and exited 0.

**Cause.** The rows between the quotes became the text of one field, in a column that the import ignores.

**Fix.** A value with a line break is refused if its text splits into as many fields as the table requires, two of them numbers.

**Rejected.** Strict RFC 4180 parsing. It still merges rows when the second quote ends its field, as in `rack 19"`, and it refuses the harmless `"The Lodge" annex`.

**Cost.** A multi-line note with that many separators and two bare numbers is refused.

**Test.** `CsvReaderTest.refusesRowsBetweenStrayQuotes`; `readsQuotesAndLineBreaksInFreeText` guards ordinary files.
