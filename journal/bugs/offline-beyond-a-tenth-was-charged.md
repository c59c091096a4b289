# A region with over a tenth of its batteries offline was charged

- **Found by:** a model that reviewed the limits, by reading.
- **Symptom:** five of ten homes were switched off, and the others delivered the whole level. It earned 0 pence of 600.
- **Cause:** the level and the baseline count every offline home at its own use. Settlement did so for a tenth of a region, and counted the others at full power against the instruction.
- **Fix:** `pay-as-instructed/5` and `gb-balancing/4` have no such limit, and the leader lists every offline battery.
- **Cost:** the limit bounded what a payee gains by listing batteries that are online, and withholding their unfavourable windows. No bound can stay: such a battery's journal equals that of one that is switched off, which must cost nothing.
  The gain needs a false list, so a dishonest cluster, which could as well journal false readings. A statement has `offline_batteries`. A period's lists can now have 8 bytes for every battery, where they had a tenth of that.
- **Tests:** `BaselineRuleTest.chargesNothingForOfflineBatteriesBeyondATenth`, `OfflineListerTest.listsEveryOfflineBatteryWithItsOwnUseUnderTheOwnUseRule`.
