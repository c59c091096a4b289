# The cease dialog was green while a battery that had just left still ran

- **Found by** a model that tested [the fix of the delivery counts](vacated-offset-counts-as-undelivered.md), which caused it. No release had it.
- **Symptom.** A disconnected battery was retired at a period's start, and the operator ceased the fleet. The dialog said "2 of 2" in green for 8.6 s while that battery ran at 4 kW.
- **Cause.** The counts omit a battery that has left, although its lease may still run.
- **Fix.** Batteries leave only at a period's start, so the dialog is not green before one lease from then has ended. It takes the period in which the counts first show a success,
  because a departure also removes the setpoint of an earlier cease from them.
- **Cost.** A cease in the first 17 s of a period stays amber for the rest of them, even if no battery left.
- **Test.** `ConsoleLabelsTest.waitsForTheLeaseOfABatteryThatMayHaveLeftAtThePeriodsStart`.
