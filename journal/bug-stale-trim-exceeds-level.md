# A stale trim ran a region 45% to 55% above its level

**Found by** a model that tested dispatch on real processes. It was a regression of the [trim for frequent setpoints](bug-frequent-setpoints-get-no-trim.md), and was never released.

**Symptom.** Under an instruction every 1.2 s, a region stayed far above its level for about a minute after a derating had ended, or after its level had fallen below an inverter's undeclared limit.

**Causes.**

1. `TrimController` carried a trim of up to 70% from one instruction to the next, although a limit at one level is no loss at a lower one.
2. `ResponseWindow` took every loss for a gain.
3. An unsettled battery's estimate changed only every 45 s, even if its output disproved it.
4. The estimate moved only as far as the window's bounds required, so a lossless battery kept a loss of up to 8%.

**Fix.**

1. An instruction starts with a trim only if the region's loss is at most 8%.
2. The window counts only a loss of up to 8%. It discards a smaller estimate when it sees a larger loss.
3. A loss above 8% ends when a reading exceeds the output predicted for the window's peak setpoint by 1/16 of that setpoint.
4. The window gives the smallest loss that its sums allow, whatever the previous estimate.

**Rejected without trying.** Keeping large losses and dropping them when disproved. Under levels on both sides of a limit, the output never exceeds the limit, so nothing disproves the loss.
The trim is also one ratio for a region, from reports of the previous setpoints, so a low level would still get the trim of the high one before it.

**Cost.** A loss above 8% again gets no trim in an instruction's first 2 s, as in the last release. `ControlLoopTest.trimsALargeLossWhileSetpointsChangeEveryTwoSeconds` is expected to fail,
and replaces the 80% case of `holdsMeanOfRandomLevelsAtTheStressRate`. In that test, slow inverters of 95% now give 0.984 of the level instead of 0.987.

**Remains.** A loss of up to 8% that ends under frequent instructions is still trimmed until an interval of 45 s shows that, which takes up to 135 s.

**Tests.** `ControlLoopTest.limitIsNoLossAtALowerFrequentLevel`, `lossThatEndedIsNotCarriedToFrequentLevels` and `deratingThatEndsUnderFrequentLevelsLeavesNoTrim`. Before the fix, their largest trims were up to 70%.
