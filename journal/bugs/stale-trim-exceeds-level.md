# A stale trim ran a region 45% to 55% above its level

This describes the first control loop, which [another](../control-loop.md) has replaced.

**Found by** a model that tested dispatch on real processes. It was a regression of the [trim for frequent setpoints](frequent-setpoints-get-no-trim.md), and was never released.

**Symptom.** Under an instruction every 1.2 s, a region stayed far above its level for about a minute after a derating had ended, or after its level had fallen below an inverter's undeclared limit.

**Causes.**

1. `TrimController` carried a trim of up to 70% from one instruction to the next, although a limit at one level is no loss at a lower one.
2. `ResponseWindow` took every loss for a gain.
3. An unsettled battery's estimate changed only every 45 s, even if its output disproved it.
4. The estimate moved only as far as the window's bounds required, so a lossless battery kept a loss of up to 8%.

**Fix.**

1. An instruction starts with a trim only if the region's loss is at most 8%.
2. The window counts only a loss of up to 8%. It discards a smaller estimate when it sees a larger loss.
3. A loss above 8% ends when a reading exceeds the output predicted for the window's peak setpoint by a margin for noise.
4. The window gives the smallest loss that its sums allow, whatever the previous estimate.
5. Any loss of a battery that stays unsettled ends when a reading is too high for the setpoints of the last 2 to 16 s (`RecentPeak`). Without this, a limit 5% below the first level kept
   the next one 6% too high for 40 s on real processes. A battery that is later than that may lose its trim wrongly, which is the safe error.

**Failed attempts.** Looking back by the measured delay alone: a battery at its limit does not move, so its delay is measured as 45 s. Only clearing the estimate at a disproof:
the window's next result, from sums that still held the loss, brought it back.
Another model kept large losses and dropped them when disproved. It passed the finder's script, but overshot by up to 26% for 10 to 20 s after a loss ended, and was not kept.

**Why large losses are not kept.** Under levels on both sides of a limit, the output never exceeds the limit, so nothing disproves the loss.
The trim is also one ratio for a region, from reports of the previous setpoints, so a low level would still get the trim of the high one before it.

**Results.** Output over level on real processes, under an instruction every 1.2 s. The first four rows are from 20 s after the loss ended.

| Inverters | 3937bcdc | With the bug | Fixed |
|---|---|---|---|
| Limited to 3 kW, after a fall from 5 to 1.5 kW | 1.00 | 1.55 | 1.00 |
| The same, from 3.15 kW | 1.00 | not run | 1.00 |
| 60% for 11 s | 1.00 | 1.46 | 1.00 |
| Four of 60% for 93 s | 1.00 | 1.45 | 1.00 |
| Lossless, with a dead time of 0 or 12 s | 1.00 | not run | 1.00 |
| 96% | 0.96 | not run | 0.99 |
| 80% | 0.80 | not run | 0.80 |

**Cost.** A loss above 8% again gets no trim in an instruction's first 2 s, as in the last release. `ControlLoopTest.trimsALargeLossWhileSetpointsChangeEveryTwoSeconds` is expected to fail,
and replaces the 80% case of `holdsMeanOfRandomLevelsAtTheStressRate`. In that test, slow inverters of 95% now give 0.984 of the level instead of 0.987.

**Remains.** A loss of up to 8% is disproved only when a setpoint comes near the recent peak. That took up to 25 s in the tests, and the window ends it within 135 s.

The split does not know undeclared limits. Under frequent instructions it loads running batteries to their ratings while others are idle, and no trim moves the rest to them.
On real processes, four batteries of 10 kW with a limit of 4 kW gave 69% to 81% of 10 kW in the last release too. Two of 3 kW beside two lossless ones gave 60% to 89% of 22 kW there.
That was [fixed later](frequent-levels-exceed-inverter-limits.md).

**Tests.** `ControlLoopTest.limitIsNoLossAtALowerFrequentLevel`, `smallLossEndsWhenReadingsDisproveIt`, `lossThatEndedIsNotCarriedToFrequentLevels` and `deratingThatEndsUnderFrequentLevelsLeavesNoTrim`. Before the fix, their largest trims were up to 70%.
