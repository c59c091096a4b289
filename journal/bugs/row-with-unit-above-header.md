# A row above the header was dropped if its number had a unit

**Found by** a model that read the code.

**Symptom.** A restriction of `400000W` above the header line was taken for a title, and silently left out.

**Cause.** A row counted as data only with a bare number.

**Fix.** A number may end with a unit of power or energy, or with `%`.

**Test.** `CsvReaderTest.refusesToSkipARowWithTimesAndOneNumber`.
