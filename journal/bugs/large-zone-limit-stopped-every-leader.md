# A limit on a large zone stopped every leader for good

- **Found by:** a model acting as a tester.
- **Symptom:** a limit on a zone of 1,700,000 batteries committed. Each leader then exited with `payload.length <= 33554432`, also after a restart, so not even a cease was accepted.
- **Cause:** the leader journaled a zone's shares in one entry of 20 bytes a battery. Each successor found the zone without shares, and repeated that.
- **Fix:** `ZoneSharesBatch` holds at most 25,000 batteries. A larger zone's parts are staged in the replicated state, and take effect with the last. A cluster that holds such a limit starts after the upgrade,
  and the limit is then guaranteed. See [the cost of restrictions](../restriction-cost.md).
- **Tests:** `ZoneLimitSizeTest`, `ShareLedgerTest`.
