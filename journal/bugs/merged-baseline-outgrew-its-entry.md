# A merged baseline outgrew its entry, and stopped two leaders

- **Found by:** a model acting as a tester.
- **Symptom:** 1,000 regions had a baseline for each of 1,210 seconds of one period, and a file added one second for each. The leader exited with `payload.length <= 33554432`,
  and the resent command stopped its successor.
- **Cause:** an entry replaces a region's whole baseline, so `ImportPlan` repeats the earlier segments. Only each file was bounded, not their sum. Nothing bounded the open periods' share of the snapshot either.
- **Fix:** `MarketLimits` checks the state that an import would leave, before the append: 200,000 segments in a period, and 2,000,000 in all open periods. Prices could fill the snapshot in the same way, and are bounded at 1,000,000 pairs. A repeat needs no entry, so it is never refused.
- **Not chosen:** an entry for each region. The 34 MB would still be planned in one task, and would exceed the pending bytes at which instructions are refused.
- **Cost:** three new limits. A baseline for each minute of 1,024 regions has 30,720 segments in a half hour.
- **Test:** `MarketLimitsTest`.
