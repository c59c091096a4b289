# A file of zone limits stopped dispatch in every region

- **Found by:** two models acting as testers.
- **Symptom:** limits for 30,000 zones of 180,000 batteries, or for 5,000 zones of one region, made other regions' instructions fail for 25 s or more. Leases ended, and batteries stopped.
- **Cause:** the leader appended an entry for each zone in one task. Each discarded the region's derived restrictions, and every replica derived them again before a later entry. That cost zones times batteries.
- **Fix:** replicas only update indexes, at the cost of the entry. The leader computes shares in the background, and journals them in bounded batches, one after another.
  See [the cost of restrictions](../restriction-cost.md).
- **Tests:** `ZoneLimitSizeTest`, `RestrictionLedgerTest`.
