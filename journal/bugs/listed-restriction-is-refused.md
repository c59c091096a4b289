# The output of `restriction list` could not be added again

- **Found by:** a model acting as a tester.
- **Symptom:** a restriction that was added without `start_at` was refused as having other values.
- **Cause:** the listing states the time at which it began, and the comparison expected none.
- **Fix:** either form is a repeat.
- **Tests:** `RestrictionTest.skipsTheListedFormOfARestrictionThatBeganAtOnce`.
