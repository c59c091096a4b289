# Homes behind a clock 12 s slow count as 0 W

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** ten homes of 100 kW were instructed to their own 1 MW. Five had a slow clock, and another lost its readings of the measured seconds. The baseline stayed 499 kW, and the period earned 1,391 pence. Both verifiers reported a mismatch.
- **Cause:** `GatewayDelivery.recordReading` measures no reading that is 5 s late, although such a battery is dispatched. The revision cannot prove the error within the rating of the battery that lost readings.
- **Fix:** none was tried, for lack of time. Gateways could measure own use from live readings that are up to 30 s late.
- **Test:** `MeasurementRevisionTest.countsAHomeWithASlowClockBesideLostReadings` is expected to fail. It starts from the leader's wrong value, and does not run a gateway.
