# Overlapping limits for one zone stalled every replica

- **Found by:** a model acting as a tester.
- **Symptom:** after a file of 50,000 overlapping limits for a zone of 10,000 batteries, every instruction for another region failed for over a minute.
- **Cause:** each replica computed the present limits whenever one ended, and visited every battery for every overlapping limit.
- **Fix:** only the leader computes limits, and it first reduces a zone's restrictions to their tightest values. The cost is their sum instead of their product.
- **Test:** `RestrictionLedgerTest` checks the values.
