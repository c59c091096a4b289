# `dispatch events --follow` exited during an outage

**Found by.** A model that tested the tools of operators and auditors, by reading.

**Symptom.** The command ended with status 1 once all api nodes answered 503.

**Cause.** Each page was requested once.

**Fix.** After the first page, it repeats a request that got 503, 429 or no answer, from the same position, and says so on standard error.

**Cost.** None.

**Test.** `EventsCommandTest`.
