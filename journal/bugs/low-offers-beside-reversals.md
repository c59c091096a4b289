# Offers beside a schedule in both directions were too low

- **Found by** `RandomBookingTest`, against a linear program.
- **Symptom.** 1 offer in 55 was under 90% of the feasible power, and 1 booking in 300 below the offer was refused.
- **Cause.** The projection tried four fixed priorities. None is optimal for every schedule, and one that fits a power need not fit a lower one.
- **Fix.** [Augmenting paths](../booked-energy.md) replaced the priorities, in the projection and in re-splits.
- **Tests.** `RandomBookingTest.offersMostOfWhatAnExactSolverFindsThroughReversals`, which also counts refusals.
