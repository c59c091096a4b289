# A lower zone limit left every share below 100 W

- **Found by:** a model acting as a tester.
- **Symptom:** 40 batteries had a limit of 100,000 W, and then one of 2,000 W. Each got 50 W, which no inverter delivers, so 2,000 W was accepted and 0 W flowed.
- **Cause:** shares are fractions, and `ShareCalculator.hasGain` counted 50 W as usable. Setpoints of 50 W would also have kept their shares.
- **Fix:** a share or setpoint below 100 W counts as 0 W, so the shares are gathered, within the usual time of a loan.
- **Test:** `RestrictionTest.gathersSharesThatALowerLimitLeavesUndeliverable`.
