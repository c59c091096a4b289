# A cease from a fast clock blocked its regions, or let an older instruction run

- **Found by** a model that tested restarts. It set one host's clock 55 s ahead, restarted all dispatch replicas, and dated a cease by that clock.
  The model that fixed it found the second symptom with a test.
- **Symptom.** The cease was accepted, and correctly dated instructions got `out_of_order` for 55 s, also after the clock was corrected.
  A cease that was over 60 s ahead ordered nothing, so an instruction that was on its way ran after it.
- **Cause.** Only the lead of the cease's `issued_at` over journal time decided whether it ordered other instructions.
- **Fix.** Such a cease always orders the instructions that were issued before its entry. A new leader uses the time of its election, which is later.
  It orders later ones only while a clock that disputes journal time has reached its `issued_at`, and still for at most 60 s.
- **Cost.** An instruction that the fast clock dated before the cease can run after it, if the clock is corrected and the instruction is delayed by the whole lead less 1 s.
  It then equals a new, correctly dated one.
- **Remains.** While the host's clock stays ahead, the regions stay blocked. The cluster cannot tell that case from one in which this host alone is right. There, an
  instruction that is on time by journal time is 55 s old and must not run after the cease, and refusing the cease would leave the fleet running.
- **Tests.** In `WrongJournalTimeTest`: `ceaseThatIsSecondsAheadDoesNotBlockItsRegionOnceMostClocksAreRight`,
  `instructionFromBeforeACeaseThatIsAheadDoesNotRunAfterIt` and `ceaseThatIsSecondsAheadOrdersInstructionsWhileAClockAgreesWithIt`.
