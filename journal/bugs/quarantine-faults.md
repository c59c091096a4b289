# Three faults of the first quarantine

**Found by** a model that tested the [quarantine](../quarantined-readings.md) on a cluster, before its release.

| Symptom | Cause | Fix | Test in `QuarantineTest` |
|---|---|---|---|
| A hub's clock was ahead, and was corrected before a late import. The statements had the early values, 0 J for 40,000 J. | The store kept one value of each second, and earliness was judged at the release. A message that the gateway held had the second fault too. | Each distinct value is kept, with its rank on arrival. | `countsTheTrueValueAndNotAnEarlyOne` |
| While one shard was down, no other shard's readings were released. | A gateway listed no keys while a release waited, and one key could fill a response. | A release to a stalled shard is abandoned, and the keys share a response equally. | `releasesTheReadingsOfOneShardWhileAnotherIsDown` |
| A restarted gateway released nothing until a device connected. | It tracked no shard's leader. | It sends its queries to every replica. Tracking shard 0 would have made that shard a condition of an idle gateway's health. | `releasesTheReadingsWithoutTheirHubOrGatewayAfterARestartOfTheShard` |
