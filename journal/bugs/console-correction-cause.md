# A correction named the wrong batteries and amounts

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** The page said "2 late readings from 400 batteries", listed whole-period totals, and never named an enrolment.

**Cause.** It counted and showed the rows of `changed-batteries.csv` as they are.

**Fix.** It subtracts the previous revision's `batteries.csv`, and counts late and enrolled batteries apart.

**Cost.** Opening a correction downloads two whole tables of batteries.

**Test.** `ConsoleAccuracyTest.namesOnlyTheBatteriesAndAmountsThatACorrectionChanged`.
