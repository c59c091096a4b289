# A retried cease was green while its region exported

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** A cease's answer was lost, and the region was dispatched again. *Retry* then showed "20 of 20 stopped" in green, at 60 kW.

**Cause.** The dialog showed the cease's delivery, which is history.

**Fix.** It is green only if a sample of the fleet from after the cease has no level in its regions.

**Cost.** Green appears up to one sampling interval later.

**Test.** `ConsoleAccuracyTest.showsThePresentStateAfterRetryingACeaseWhoseAnswerWasLost`.
