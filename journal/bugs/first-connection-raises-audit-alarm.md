# A battery's first connection during an instruction raised a false baseline alarm

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** A home of 500 kW joined ten of 100 kW. The baseline rightly became 1.5 MW, but `audit` exited 1.
- **Cause:** The baseline gains the new battery's own use, but keeps the measured seconds, in which it has no readings. The comparison allowed one mean home for it. An own use that expired had the opposite error.
- **Fix:** Both verifiers report a measurement as unchecked if the ratings of batteries that have begun or ceased to report explain its difference. Journaling the added power was rejected, because no reading could contradict it.
- **Tests:** `BaselineRuleTest.allowsForABatteryThatHasBegunOrCeasedToReportSinceAMeasurement`.
