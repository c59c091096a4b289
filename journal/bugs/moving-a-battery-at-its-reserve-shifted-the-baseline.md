# Moving a battery that was held at its reserve gave a false baseline

**Found by** a model acting as a tester. A storm reserve held ten homes of 100 kW at 0 W, their region was instructed to 0 W, and five of them moved.

**Symptom.** The homes stayed held, but the baseline went from 0 W to -500 kW, and the region was paid for the rest of the instruction. A retirement had the same effect, and a move raised the destination's baseline.

**Cause.** The baseline's samples count a held battery as 0 W. A move or retirement transferred its stored own use, which was measured before the hold.

**Fix.** A battery that is held at its reserve transfers 0 W, in `Fleet.applyDueChanges` and in `PlannedTransfers`. Every replica derives the held batteries from the restrictions and the charge levels, so no format changes.
The stored value still moves with the battery.

Journaling an own use of 0 W during a hold was rejected without being built. A held battery that loses its link is released and serves its home, and the baseline would then lack that output.

**Cost.** While any reserve is retained, each replica derives the restrictions of a batch's source regions, which only the leader did before. That was not timed.

**Not changed.** These were read, and not run:

- A transfer uses the battery's state at the move. If its hold began or ended after the samples, the source region keeps the error that its baseline had before the move, as for any home whose use has changed.
- The estimate for a region that has never been idle, and the assumed output of a battery on the offline list, use the stored value even during a hold.

On a local cluster, the period after the move paid 125 p before the fix, and 0 p in two runs after it. In all three runs the region metered a mean of about -50 kW in that period, under a level of 0 W. The cause of that was not investigated.

**Tests.** `HomeBaselineTest.transfersNoOwnUseOfABatteryThatIsHeldAtItsReserve` and `keepsTheBaselineWhenABatteryThatIsHeldAtItsReserveRetires`.
