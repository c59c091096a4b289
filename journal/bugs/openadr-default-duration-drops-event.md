# OpenADR ignored an event with a default duration

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an event with `"duration": "PT0S"` had no effect and no refusal. A `randomizeStart` of `P0S` or `-PT5M` made an event invalid.
- **Cause:** a server may write the schema's default, which was read as a true duration.
- **Fix:** a zero duration counts as absent. An interval that then has none is refused. Beside the start `0001-01-01` it still cancels: a second tester showed that the first fix ran such an event at once.
- **Tests:** `EventTest.readsDefaultDurationsAsAbsent` and `readsAnImmediateZeroDurationAsACancellation`.
