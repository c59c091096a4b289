# The console dropped the notices of a gap of over 1,000 events

**Found by** a model that read the console.

**Symptom.** A notice that was over 1,000 events after the previous sample never appeared. A throttled background tab has such gaps at peak.

**Cause.** The page fetched [one page of a gap](console-misses-events-of-batch.md), and kept only events that were newer than all that it had.

**Fix.** It keeps a list of gaps, fetches their pages for up to 1 s in each poll, and merges the events by time. The latest sample never waits for an
older gap to be completed. A banner says that earlier events are still loading.

**Cost.** One query for each 1,000 missed events, one at a time.

**Tests.** `ConsoleLabelsTest.showsANoticeFromTheLastPageOfAGapBetweenSamples`.
