# In a full table, a second early value replaced the first

**Found by** a model that reviewed early readings.

**Symptom.** With 524,288 early readings waiting in a shard, an altered early copy of an acknowledged one was journaled in its place.

**Cause.** Beyond the limit an early reading took the path of a live one, which replaces a waiting value.

**Fix.** An early copy of a waiting reading is acknowledged and dropped, at no cost.

**Test.** `MeteringTest.appendsEarlyReadingsBeyondTheLimitToABatchAtOnce`.
