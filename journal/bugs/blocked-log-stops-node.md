# A node stopped working while its log was not read

**Found by.** A model that tested the reports.

**Symptom.** With a stalled reader of standard error, an api node answered about 510 refusals and then nothing, not even a cease or `/readyz`.

**Cause.** The node thread waited for room in logback's queue of 256 events. An error was written on the calling thread, so a node could not exit after a failed write either.

**Fix.** Every event goes through a queue of 16,384 that never blocks. A node that halts waits at most a second for it.

**Cost.** Events are lost while that queue is full.

**Test.** `BlockedLogTest`.
