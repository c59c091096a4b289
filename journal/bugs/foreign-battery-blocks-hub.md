# One foreign battery blocked a hub, and its retirement destroyed readings

**Found by** a model acting as a tester.

**Symptom.** A hub without reason codes sent readings of a battery that was not, or no longer, enrolled to it. They got no PUBACK, so its library's window filled and all its batteries stopped reporting.
If the battery was retired before its `hub_id` was corrected, the waiting readings were refused as `after_retirement`, and the hub deleted them.

**Cause.** Only the hub could keep such a reading, and a retired battery's hub could not change.

**Fix.** Shard 0 [keeps them](../quarantined-readings.md), and the hub gets a PUBACK. An import may change a retired battery's hub.

**Tests.** `QuarantineTest` and `QuarantineStoreTest`. They replace two tests of `HubReadingTest` that were expected to fail, and one that required the refusal.
