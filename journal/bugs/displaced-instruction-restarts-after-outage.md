# A displaced instruction restarted briefly after an outage

- **Found by** a model that read the leader's code, and reproduced in simulated time, at one of seven outage lengths.
- **Symptom.** All dispatch replicas were down across the `start_at` of a cease, so the batteries' leases expired. After the election, they resumed the instruction that the cease had ended, until its re-split arrived.
- **Cause.** A new leader first looked for due starts after 20 ms, and could grant sooner.
- **Fix.** It appends the due starts at once, and serves no gateway until they are applied.
- **Remained.** One pass covers 200,000 batteries, and omits a region whose move or retirement is due. The other starts follow in later ticks, within the bound of
  docs/promises.md, which runs from the re-split's commit.
- **Cost.** If a start is due at an election, its split precedes the instructions that waited for that election.
- **Test.** `BookingStartTest.doesNotRestartAnInstructionThatACeaseEndedDuringAnOutage`. One such outage passed on real processes after the fix.

## Regions beyond the first pass (fixed)

- **Symptom.** With 200,000 batteries in the first region, the second one resumed its displaced instruction at two of seven outage lengths, in simulated time.
- **Fix.** The leader serves no gateway while setpoints from before its election have power outside their instruction's span. That also covers a region with a due move.
- **Rejected without trying.** Splitting all regions in one turn would hold the node thread for longer than an election timeout in a large fleet.
- **Cost.** After such an outage, the first grant waits 20 ms for each further 200,000 batteries. It waits at most 500 ms, so that a start that cannot be journaled does not stop other regions.
- **Test.** `BookingStartTest.doesNotRestartAnInstructionBeyondTheBatteriesOfOneTurn`.
