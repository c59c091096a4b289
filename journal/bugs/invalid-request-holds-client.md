# An invalid instruction held the next cease for 3 s

**Found by.** A model that tested dispatch.

**Symptom.** With one api node paused, a cease took over 3 s after an instruction with a price of six decimals.

**Cause.** `invalid` is not final, so the client waited for the paused node, and meanwhile named the request as the cease's `after`.

**Fix.** No node forwards an invalid request, so one such answer ends the submission. A request whose id is itself invalid is never named as `after`.

**Cost.** None.

**Test.** `SubmissionTest.refusesAnInvalidRequestWhileTheOtherNodeIsSilent`.
