# A partial total and provisional money looked final

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** A total of 366.47 GBP against 478.41 had no mark, and neither had the net amount of a provisional statement.

**Cause.** Only neighbouring figures showed the missing periods and the provisional price.

**Fix.** Both amounts are amber, and say why. The grid and the total come from listings, which do not say whether a price is provisional.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.marksATotalThatLacksPeriods` and `ConsoleSettlementTest.showsInstructionsAndTheSystemPriceUnderGbBalancing`.
