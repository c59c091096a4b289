# A like day with missing readings gave a low baseline

- **Found by:** a model acting as a tester, by reading.
- **Symptom:** homes of 1,000 W whose like day lacked a tenth of its readings got a baseline of 900 W.
- **Cause:** `like-days/1` divides by the expected readings, so a missing one counts as 0 J.
- **Fix:** `like-days/2` takes the mean of the counted readings. Batteries that are switched off must stay out, because settlement counts them as 0 W. Their share is taken to be the least share that is missing in any source,
  so a passing outage cannot lower the baseline, even if the payee chooses when to derive it. `audit` recomputes both methods.
- **Tests:** `LikeDayBaselinesTest.scalesADayToItsMissingReadings`.
