# A missed stop, a late 0 W or an unsent booking had no event

**Found by** a model acting as a tester, in four forms.

| Case | What hid it |
|---|---|
| A cease with `start_at` missed the only running battery | It starts in a re-split, and only an instruction's own entry recorded what it had to stop |
| The running battery disconnected 2 s before a cease or a cancellation, or missed an earlier cease | The replaced setpoints were already 0 W, so any idle battery counted |
| A level of 0 W arrived 9 s late | Only power could be late |
| A booking reached no battery, while one was held at a storm reserve | A split with a full shortfall looked like one whose holds reach the level |

**Cause.** Each kind of level had its own idea of a confirmation, and none asked which batteries had to change.

**Fix.** Every span is judged by the time of the first entry that such a battery confirmed. For a level with power, it is one that got power, or a hold in a split without a shortfall.
For any other, it is one of those that may still run, which `RunningSetpoints` keeps until their leases end or a record shows that they stopped. A stop that only other batteries confirmed is `partly_unsent`.

**Rejected.** Requiring every battery that had to change. One of thousands is nearly always offline, so every instruction would have an event. Its `delivery` counts show those.

**Cost.** A snapshot holds one more column for each region that was stopped without a confirmation. A level of 0 W without a confirmation for 3 s is split once more, which dates a late one.

**Tests.** `UnsentInstructionTest`: `reportsABookedCeaseThatMissedTheRunningBattery`, `reportsAStopThatADisconnectedBatteryMissesWithinItsLease`, `reportsASecondCeaseOnlyIfTheFirstWasMissed`,
`stopThatOnlyAnotherBatteryConfirmedIsPartlyUnsent`, `reportsALateLevelOfZeroWatts` and `holdAtAReserveDoesNotHideAnUnsentBooking`.
