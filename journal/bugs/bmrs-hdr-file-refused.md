# Market files in the `HDR` format of BMRS were refused

**Found by.** A model that imported a real bid-offer file.

**Symptom.** The import named missing columns, although the guide said that it takes older BMRS files.

**Cause.** Such a file has no column names: an `HDR` line, records, and an `FTR` line with their count.

**Fix.** `BmrsFile` reads `SYSTEM BUY SELL DATA`, and checks the count. Its layout comes from a real download of 18 December 2020 in the tests of the C# library Semicolon, and agrees with the column list of the R package BMRSr.
Its two prices must be equal, so their order cannot matter. Any other `HDR` file gets an error that names the cause and the remedy.

**Still open.** Bid-offer and baseline files. Four searches of public code, pages and issues found neither the definition nor a `BOD` record. BMRSr lists 14 columns for it, but its 11 columns for `PN` records contradict
a script that read real ones with 7. Those 7 also name the unit by its Elexon id, not by the National Grid id that regions use. A guessed order would swap prices silently.
Five later searches found only the field names of the XML form, and no record.

**Cost.** None.

**Test.** `MarketCsvTest.readsSystemPricesInTheHdrFormatOfBmrs`. `readsBidOfferPricesInTheHdrFormatOfBmrs` is expected to fail.
