# Frequent instructions loaded batteries beyond their undeclared limits

This describes the first control loop, which [another](../control-loop.md) has replaced.

**Found by** a model that tested dispatch on real processes.

**Symptom.** Under an instruction every 1.2 s, a region with undeclared inverter limits stayed at 60% to 89% of its level, while some of its batteries were idle.

**Cause.** A frequent level runs batteries at their full capacity, and ends before a loss above 8% gets a trim. The split knew only declared limits.

**Fix.** A gateway's `SaturationDetector` finds the power at which a battery's output stays below its setpoints, and its roster reports that. A frequent level is split within those limits.

- A learned limit only moves power between batteries. The setpoints still sum to the level, so a wrong limit can cause no excess, unlike a [stale trim](stale-trim-exceeds-level.md), and no refusal.
- A level that needs more raises every limit by the same part of what it withholds. Raising a few first would leave the outdated ones untested.
- A level keeps the limits that were known at its start. Its trim covers later ones, and both together would count a loss twice.
- A late battery looks saturated after a step. Once a reading has disproved its limit, it needs 45 readings instead of 8.

**Rejected without trying.** Journaling a learned limit like a declared one needs no new message, but a false limit would refuse instructions, and an inverter with a gain of 80% would lose all its capacity step by step.
Equal shares for a lossy region would send every battery a setpoint, and still overload the limited ones.

**Results.** Mean output over mean level, for 12 simulated batteries of 5 kW and random levels within 70% of 24 kW.

| Inverters | Every 1.2 s, before | After | Every 7 s, before | After |
|---|---|---|---|---|
| Half limited to 1.5 kW | 0.77 | 1.01 | 0.79 | 1.00 |
| The same, with a delay of 12 s | 0.78 | 0.99 | 0.81 | 0.96 |
| All limited to 2.5 kW, which is below some levels | 0.73 | 0.94 | 0.80 | 0.95 |
| Half with a gain of 80% | 0.93 | 0.97 | 0.96 | 0.99 |
| All with a gain of 80% | 0.82 | 0.82 | 0.90 | 0.90 |
| Lossless, with delays of 8 to 30 s | 1.02 | 1.02 | 1.00 | 1.00 |

On real processes, both of the finder's regions gave 100% after 20 to 40 s. Under levels that changed by half, learning took up to 70 s.

**Cost.** One component of `GatewayReport` in format version 5, and about 70 bytes for each battery on a gateway. In two runs each of `emergency` with 7,200 `field` batteries, on a busy machine, the
acknowledgement's p99 was 76 and 200 ms before, and 108 and 127 ms after. Non-delivery was 10.1% and 13.0% before, and 11.3% and 10.3% after, with a tenth fewer setpoints.

**Remains.** A battery's limit is found only once it has been loaded beyond it, and again after 30 minutes or on another gateway. A new leader's first level does not count as frequent.

**Tests.** `ControlLoopTest.coversUndeclaredLimitsWithIdleBatteriesUnderFrequentLevels`, `splitsFrequentLevelsWithinLearnedLimitsThroughFailover` and `outdatedLimitsDoNotWithholdCapacity`, and `SaturationDetectorTest`.
