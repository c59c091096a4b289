# A cease was refused although nothing was issued later

- **Found by** a model that tested dispatch.
- **Symptom.** Within one second of `issued_at`, A was invalid, B named A as `after` and was accepted, and a cease then got
  `out_of_order`, with a `detail` that claimed a later instruction. The region kept exporting.
- **Cause.** While an awaited request is undecided, every instruction of the same issue time was refused.
- **Fix.** A cease is refused only if a chain of overtakes names it. The `detail` states the true cause.
- **Kept.** Other instructions are still refused. The leader cannot tell a new one from one that precedes the missing request, and
  accepting that would reorder two acknowledgements. For a cease the same doubt is resolved towards stopping.
- **Cost.** A cease that is delayed together with its direct successor can end a third instruction of the same issue time.
- **Test.** `SubmissionOrderTest.acceptsACeaseThatNothingStoppedWaitingFor`.
