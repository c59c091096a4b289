# The benchmark fell behind a workload's restrictions

- **Found by:** a model acting as a tester.
- **Symptom:** at 37 restrictions a second, it repeated a 422 for 120 s and ended without a report.
- **Cause:** it sent one request for each offset, at about 70 ms each, until a restriction had ended before it was sent. It repeated every error.
- **Fix:** a request holds all rows that are due. A 422 is final, and its rows are reported as `R1_REFUSED`.
- **Tests:** `RestrictionRunTest`, `RestrictionCheckTest.reportsARestrictionThatWasRefused`.
