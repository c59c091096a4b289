# The readings alert missed a single stalled shard

**Found by.** A model that tested the operator's tools read it in the rule.

**Symptom.** `RubicellReadingsNotCommitted` did not fire while a gateway was cut from one shard and committed to another.

**Cause.** The rule tested the gateway's total of committed readings.

**Fix.** The gateway already knows which shards are stalled. It exports their number as `rubicell_gateway_stalled_shards`, and the rule fires on that too. The old condition stays, for gateways of earlier releases.

**Cost.** One series for each gateway. The alert can now fire after 1 minute instead of 3.

**Test.** `MeteringTest.countsAStalledShardWhileAnotherCommits` and `OperationsTest.alertsForAStalledShardWhileAnotherCommits`.
