# An instruction that missed a region, or most of its span, was not reported

**Found by** a model that tested the documented limits on a running cluster.

**Symptom.** One booking reached no battery in one of its two regions, and another started after 12 of its 15 s. Both were charged, and neither had an event.

**Cause.** The rule judged one sum of counts over all regions and re-splits.

**Fix.** The new event `partly_unsent` names each region in which no battery confirmed power of an entry from the first 3 s. It raises the same alert as `unsent`.

Setpoints that were journaled in time and sent late needed [a further fix](late-setpoints-not-reported.md).

**Cost.** A new event type in the feed.

**Test.** `UnsentInstructionTest.reportsARegionThatABookingReachedLateOrNever`.
