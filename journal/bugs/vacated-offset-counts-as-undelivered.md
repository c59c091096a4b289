# A battery that had left a region counted as an undelivered setpoint

- **Found by** a model that tested the console's cease dialog against a cluster.
- **Symptom.** After a move or a retirement, every later instruction of the former region had one more `pending` setpoint, which became `undelivered`.
  A cancelled booking had one more `superseded`.
- **Cause.** A vacated offset stays in the region's columns, and the counts started from the length of a column.
- **Fix.** The counts omit a vacated offset that is in no bitmap. A battery that is unreachable when it leaves did have its open setpoints, so those are counted as
  `undelivered` at that moment. Otherwise its departure would turn an unconfirmed cease green. Entries and the snapshot's layout are unchanged.
- **Rejected without trying.** Storing the vacated offsets in each open delivery is exact, but new snapshot state takes two releases. Subtracting them when the delivery opens
  gives negative counts if a record later has one as `unconfirmed` or `superseded`. Journaling them as `idle` keeps the wrong total.
- **Remains.** Counts that closed before the upgrade stay as they were. Four miscounts, described below, were fixed later.
- **Cost.** A cease's counts omit a battery that left before it, so [the console waits for its lease](cease-green-while-departed-battery-runs.md).
  During a rolling upgrade, old and new replicas give different counts.
- **Test.** `VacatedOffsetTest`.

## The miscounts of that fix

A model that reviewed the fix reproduced these in the simulated cluster. Each has a test in `VacatedOffsetTest`. Only the counts are wrong: the fix changed no journaled bitmap.

| Miscount | Test | In `af039b7f` |
|---|---|---|
| A gateway fails after a change of leader, and every vacated offset counts as `unconfirmed`. | `gatewayFailureAfterALeaderChangeAddsNoSetpointForAFormerBattery` | The same. |
| A disconnected battery leaves before it is journaled as offline, and its unsent setpoint is omitted. After its gateway has failed, that takes 6 s. | `countsTheSetpointOfABatteryThatLeavesBeforeItIsOffline` | Once, as `undelivered`. |
| A battery confirms, disconnects and leaves within the second before the provisional record. It counts as `applied` and `undelivered`. | `countsAnAppliedSetpointOnceIfItsBatteryLeavesWhileOffline` | Once, as `applied`. |
| An offline battery leaves, and a gateway fails after a change of leader, at any time while that delivery is open. It counts as `undelivered` and `unconfirmed`. | `countsAnUnconfirmedSetpointOnceIfItsBatteryLeavesWhileOffline` | Once, as `unconfirmed`. |

So the fix caused the last three. They affect only deliveries that are open at a departure, whereas the old bug affected every later instruction of the region.

All four have one cause: an open delivery does not know which offsets were vacated before it opened, and that needs new snapshot state. Rejected by argument:

- Never marking a vacated offset `unconfirmed`. A battery that left during the delivery may have started its setpoint, so the journal would be wrong.
- Not counting an offline battery at its departure. That ends both double counts, but omits the setpoint of every offline battery that leaves.
- Counting a reachable battery at its departure too. That ends the omission, but counts a healthy battery twice after any instruction in the last second.

Format version 6 adds that state, inverted: an open delivery records the offsets that were vacated *after* it opened. That bitmap is nearly always empty and changes only
at a departure, whereas a copy of the vacated offsets would cost every instruction. The counts at a departure are gone.
