# Volume beyond the outermost pair had that pair's price

- **Found by:** a model acting as a tester, by comparing the specification with Section T 3.4A and 3.4B of the Balancing and Settlement Code. The fix follows its reading of the Code.
- **Symptom:** with a baseline of 10 MW and a pair -1 of 5 MW at 80 GBP/MWh, a level of 0 W for half an hour was charged 400 GBP, where the Code charges 200.
- **Cause:** `gb-balancing/3` extends the outermost pair in both directions. The Code does not extend it against the baseline's sign.
- **Fix:** `gb-balancing/4` gives that volume an unsubmitted pair with prices of 0. A pair without levels still has no limit.
- **Test:** `BaselineRuleTest.pricesABidBeyondTheLowestPairAtZeroIfTheBaselineExports`, in both verifiers.
