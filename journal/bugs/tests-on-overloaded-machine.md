# Three system tests failed on an overloaded machine

**Found by.** Runs of CI beside other clusters.

**Symptom.** `BookingScheduleTest`, `DemoTest` and `OperatorApiTest` failed. `.ci/run` also waited a minute for pip's retries on an unreachable index.

**Attempt.** The failures did not reproduce. All three passed on two shared CPUs at a load average of 30, and in two runs of CI at load averages of up to 70. No test was changed.

**Fix.** pip retries once.
