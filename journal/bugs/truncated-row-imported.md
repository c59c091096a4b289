# A file that ended in the middle of a number was imported

**Found by.** A model that tested the reports.

**Symptom.** A download that was cut after `10` of `105.00` journaled a system price of 10 GBP/MWh. A fleet file enrolled 1,350 Wh for 13,500, without the hub and the reserve.

**Cause.** An absent field was read as empty, because some programs omit trailing empty fields.

**Fix.** Those programs still end the row, so a last row that lacks both fields and a line end is refused. A cut in the last column stays undetectable: RFC 4180 makes the final line end optional.

**Cost.** A typed file whose short last row has no line end needs one.

**Test.** `CsvReaderTest.refusesALastRowThatLacksFieldsAndItsLineEnd`.

**Regression.** The fix at first refused `bench --event`, which joined its rows without a final line end. `FaultsUnderLoadTest` showed it.
