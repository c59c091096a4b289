# An early reading counts although its battery was retired before its second

**Found by** a model that tested early readings. **It is open.**

**Symptom.** A battery sent a reading 25 s early, and was then retired. The statement counted the reading, which would have been refused on time.
The same holds for a lowered rating. From `/2` on, such a reading is [not eligible](../docs/spec/algorithms.md#readings).

**Cause.** A reading is checked when it arrives, and acknowledged at once.

**Why it stays.** The answer precedes the change, so only three choices exist.

| Choice | Result |
|---|---|
| Answer after the second | This was tried, and [blocked clients](bug-early-reading-blocked-client.md). |
| Drop the reading later | An acknowledged reading is lost, and the battery is not told. |
| Count it | Kept |

**Test.** `EarlyReadingTest.refusesAnEarlyReadingThatALaterFleetChangeMakesInvalid` is expected to fail.
