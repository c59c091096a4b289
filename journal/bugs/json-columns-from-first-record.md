# A JSON market file took its columns from the first record

**Found by.** A model that read the market code; the test confirmed it.

**Symptom.** If only the first record lacked `createdDateTime`, no system price of the file had a creation time, so an older revision would not be refused.

**Cause.** The conversion to a table took the members of the first record for the header.

**Fix.** A first pass collects the members of all records.

**Cost.** The JSON is parsed twice.

**Test.** `MarketCsvTest.readsAMemberThatTheFirstJsonRecordLacks`.
