# Setpoints that change every few seconds got no trim

This describes the first control loop, which [another](../control-loop.md) has replaced.

The fix below was later restricted to losses of up to 8%: see [stale-trim-exceeds-level.md](stale-trim-exceeds-level.md).

**Found by** a model that reviewed the tests, in a simulated cluster.

**Symptom.** Inverters that deliver 80% got a new instruction every 2 s. After two minutes their setpoints still summed to the level alone.

**Causes.**

1. Each instruction reset the region's trim to 0, and the leader then waited 2 s for reports that describe its setpoints.
2. A reading was evidence of a loss only once its command was 2 s older than the battery's delay. A stop discarded the evidence of a loss above 8%.

**Fix.**

1. An instruction starts with the trim that the present reports require. A loss above 8% may be one battery's limit, so it is carried only in the same
   direction, and adds no more watts than it did.
2. `ResponseWindow` compares two intervals of 45 s in which a battery was mostly unsettled. Their peaks and energy bound its ratio, and the estimate moves only
   as far as the bounds require. The peaks protect a late battery under a rising level, and the energy protects one that ramps too slowly to reach a peak.

**Failed attempt.** With only those two changes, a lossless fleet with delays of up to 30 s ran 4.3% above its level. A battery counted as settled as soon as it had 0 W and no
output, although its response to a short command was still to come, so its delay was measured too short. It now waits out its delay, and the window
replaces provisional evidence. The excess is then 0.2%, as without a trim.

**Rejected without trying.** The ratio of energy alone takes a rising level, or a reversal, for a loss of every late battery.

**Results.** Mean output over mean level. The simulated fleets had 30 batteries and a random level every 1.2 s.

| Fleet | Before | After |
|---|---|---|
| Simulated, lossless, with delays of up to 1, 3 and 30 s | 0.999, 1.009, 1.004 | 0.999, 1.006, 1.002 |
| Simulated, 95% | 0.949 | 0.986 |
| Simulated, 80% | 0.799 | 0.942 |
| Real processes, 30 batteries of 100% and 96%, every 1.2 s | 1.000, 0.960 | 1.000, 0.993 |
| Real processes, 30 and 4 batteries of 80%, every 2 s, after two minutes | 0.800, 0.801 | 0.963, 0.954 |

**Cost.** In a region with losses, each instruction that lasts 250 ms is followed by a re-split, so frequent instructions journal up to twice as many columns.
A gateway keeps about 200 more bytes for each battery. In one run each of `emergency` with 9,000 `field` batteries, on a busy machine, 45% more setpoints were sent, non-delivery
fell from 13.9% to 10.4%, and the acknowledgement's p99 was 90 ms before and 84 ms after. `stress`, whose levels reverse at random, did not change.

**Remains.** An instruction's own setpoints must sum to its level, and a re-split must be 250 ms after them. So the first 250 ms of each instruction have no trim, and
neither has a region whose instructions are all closer than that. A battery that reverses more often than every 90 s, and never settles, gives no evidence.
One whose output never reaches its short peaks can show a false loss for 45 s.

**Tests.** `ControlLoopTest.trimsALevelWhoseSetpointsChangeEveryTwoSeconds` and `holdsMeanOfRandomLevelsAtTheStressRate`. The two tests after the latter guard against a false trim.
`trimsALevelWhoseInstructionsAreCloserThanAResplit` is expected to fail.
