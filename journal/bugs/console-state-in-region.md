# An instruction was active in a region where it had ended

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** With one region selected, an instruction that was displaced there was listed as active.

**Cause.** The list showed the API's state, which covers all regions.

**Fix.** The state is derived from the selected region's spans.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsAnInstructionsStateInTheSelectedRegion`.

**Later.** Another model saw `completed` for a booking that never ran in the selected region, because only open instructions were narrowed. One whose spans there are
missing, or end before those of another region, is now `superseded`. `ConsoleLabelsTest.showsAnEndedInstructionsStateInTheSelectedRegion` shows it.
