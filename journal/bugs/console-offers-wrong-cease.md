# The console offered a cease for another or an unknown region

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** "Cease region south?" stayed open over north's view, and "Cease nowhere" was offered beside the previous view's restrictions.
- **Cause:** a change of route did not close dialogs, and the button did not depend on the region's existence.
- **Fix:** it closes them, and an unknown region has no cease and no restrictions.
- **Tests:** `ConsoleAccuracyTest.offersNoCeaseForAnotherOrAnUnknownRegion`.
