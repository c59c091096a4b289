# A year of nine digits in a market file was answered with 500

**Found by.** A model that tested the clients.

**Symptom.** `createdDateTime` in the year +999999999 gave an internal error, without a line or a column.

**Cause.** The date parsed, and its conversion to milliseconds overflowed.

**Fix.** `DateParser` refuses the sign that a year of more than four digits needs.

**Cost.** None.

**Test.** `MarketCsvTest.refusesAYearOfMoreThanFourDigits`.
