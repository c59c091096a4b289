# The console missed refusals and notices in a large batch

**Found by.** A model that tested the console in Chromium.

**Symptom.** After a batch of 126 with 5 refusals and a displaced booking, it counted 0 refusals and showed no notice.

**Cause.** A sample has the latest 100 events, and the page did not look for a gap between samples.

**Fix.** The page fetches the gap. If one page of the feed does not cover it, the time since which it has watched starts again.

**Cost.** One query of up to 1,000 events for each gap and open page.

**Test.** `ConsoleAccuracyTest.countsARefusalThatALargeBatchPushesOutOfTheSample`.
