# A continuation that reached no battery counted as delivered

**Found by** a model that tested dispatch with a battery that fell silent.

**Symptom.** An instruction of unchanged power ended as `continued: 1`, without an event, although the battery never held it.

**Cause.** The gateway recorded `continued` when it sent the continuation, which has no answer.

**Fix.** The outcome waits for a reading of the new instruction or a later confirmation, or for a status if the battery sends no readings. A refusal, the session's end or 6 s without
evidence makes it `unconfirmed`.

**Cost.** Such a delivery closes one reading later, or after up to 7 s with a silent battery, and may need a provisional record first. The effect on the journal's size was not measured.

**Test.** `SparseDeliveryTest.continuationToSilentBatteryIsUnconfirmed`.
