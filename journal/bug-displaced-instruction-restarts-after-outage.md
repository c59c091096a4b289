# A displaced instruction restarted briefly after an outage

- **Found by** a model that read the leader's code, and reproduced in simulated time, at one of seven outage lengths.
- **Symptom.** All dispatch replicas were down across the `start_at` of a cease, so the batteries' leases expired. After the election, they resumed the instruction that the cease had ended, until its re-split arrived.
- **Cause.** A new leader first looked for due starts after 20 ms, and could grant sooner.
- **Fix.** It appends the due starts at once, and serves no gateway until they are applied.
- **Remains.** One pass covers 200,000 batteries, and omits a region whose move or retirement is due. The other starts follow in later ticks, within the bound of
  docs/promises.md, which runs from the re-split's commit.
- **Cost.** If a start is due at an election, its split precedes the instructions that waited for that election.
- **Test.** `BookingStartTest.doesNotRestartAnInstructionThatACeaseEndedDuringAnOutage`. One such outage passed on real processes after the fix.
