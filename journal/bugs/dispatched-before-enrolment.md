# A battery was dispatched before its enrolment

- **Found by** a model that tested the core.
- **Symptom.** Two batteries with `enrolled_from` tomorrow carried half of a booking. Their readings were refused for good, and the statement paid 276 pence instead of 556.
- **Cause.** Only the validation of readings looked at the enrolment's time.
- **Fix.** A gateway reports such a battery as `offline` until that time.
- **Cost.** A battery that connects in the second of its enrolment may become available a second later.
- **Test.** `PeriodStartTest.dispatchesNoBatteryBeforeItsEnrolment`.
