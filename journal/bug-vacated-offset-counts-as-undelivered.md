# A battery that had left a region counted as an undelivered setpoint

- **Found by** a model that tested the console's cease dialog against a cluster.
- **Symptom.** After a move or a retirement, every later instruction of the former region had one more `pending` setpoint, which became `undelivered`.
  A cancelled booking had one more `superseded`.
- **Cause.** A vacated offset stays in the region's columns, and the counts started from the length of a column.
- **Fix.** The counts omit a vacated offset that is in no bitmap. A battery that is unreachable when it leaves did have its open setpoints, so those are counted as
  `undelivered` at that moment. Otherwise its departure would turn an unconfirmed cease green. Entries and the snapshot's layout are unchanged.
- **Rejected without trying.** Storing the vacated offsets in each open delivery is exact, but new snapshot state takes two releases. Subtracting them when the delivery opens
  gives negative counts if a record later has one as `unconfirmed` or `superseded`. Journaling them as `idle` keeps the wrong total.
- **Remains**, from reading the code. A gateway that fails after a change of leader makes every offset `unconfirmed`, vacated ones too. A setpoint from about the last second before a departure
  can be omitted, if it never started, or counted twice, if its battery went offline before its outcome was journaled. Counts that closed before the upgrade stay as they were.
- **Cost.** A cease's counts omit a battery that left before it, so [the console waits for its lease](bug-cease-green-while-departed-battery-runs.md).
  During a rolling upgrade, old and new replicas give different counts.
- **Test.** `VacatedOffsetTest`.
