# OpenADR ran a future event at once

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an event that started in two hours exported 4 kW now.
- **Cause:** the first interval's start `0001-01-01` was read as "now". By section 7.3 of the User Guide, it is the event's start.
- **Fix:** `EventParser` takes the event's start where it has one.
- **Tests:** `EventTest.takesTheFirstIntervalsStartAndDurationFromTheEvent`.
