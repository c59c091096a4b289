# A missed cancellation, or a partly missed cease, has no event (open)

- **Found by** a model that checked recorded histories, by reading the code.
- **Symptom.** Batteries run on until their leases end, at most 15 s, and the feed has no `unsent`, `unconfirmed` or `partly_unsent` event.
- **Cause.** `UnsentInstructions` follows only instructions. `InstructionProgress.findFailure` looks at single regions only for spans with power.
- **Not fixed,** and no change was tried. A region without a connected battery has the same evidence as one that missed a cease, so each fleet-wide cease would report it. Telling them
  apart needs the power that the stop replaced in the replicated state, and a cancellation needs a progress record of its own.
- **Test.** `UnsentInstructionTest.reportsACancellationWhoseStopsReachedNoBattery` and `reportsACeaseThatMissedOneOfItsRegions`, both expected to fail.
