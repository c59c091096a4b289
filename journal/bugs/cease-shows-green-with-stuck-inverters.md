# A cease showed green while stuck inverters exported

**Found by** a model acting as a tester, on a real cluster.

**Symptom.** Five stuck inverters exported 26 kW in a region without homes, and the console reported a complete stop.

**Cause.** Their output had been learned as their homes', and the release discarded the evidence that they had ignored a setpoint.

**Fix.** The gateway keeps that evidence until the output moves, and `/v1/regions` reports it as `unresponsive_w`. An inverter that is stuck within an eighth of its setpoint gives none: in one run, the console showed 34.1 of 40.7 kW.

**Test.** `SlowDeviceTest.reportsTheOutputThatIgnoredAnInstructionAfterACease`, and `ConsoleStuckInverterTest` in Chromium.
