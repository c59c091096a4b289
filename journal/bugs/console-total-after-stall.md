# A day's total stood still for minutes after one stall

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** It stayed at 106.58 GBP for 228 s, against 230.25.

**Cause.** The poller rests nine times as long as a run took, and took a stall for work.

**Fix.** It rests only after two slow runs that succeeded.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.pollsAtTheUsualIntervalAfterOneStalledRequest`.
