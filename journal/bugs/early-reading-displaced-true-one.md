# An early reading displaced the true one

**Found by** a model that reproduced the doubts in this journal on a real cluster.

**Symptom.** A battery 12 s ahead sent five readings of 0 J and restarted. Its true readings of those seconds were acknowledged, and 0 of
15,000 J were counted.

**Cause.** A reading up to 15 hours early was journaled at once, and the first value stands.

**Fix.** The gateway holds an early reading until 2 s after its second ends, so an on-time value is first. Backlog and resends wait as long.
A reading is early only by both journal time and the gateway's clock, and never while journal time stands still.

| Rejected option | Why |
|---|---|
| Refuse early readings | It loses the energy of a battery that is a few seconds ahead, and of all batteries if the cluster is behind. |
| Release a reading when its second begins | The connection from before a restart can stay open, and a hub's does. |

**Cost.** A battery that is ahead waits for its PUBACKs, or resends as backlog. Backlog of the last two seconds waits up to 2 s. If a
battery is offline in a second for which it also keeps an early value, the one that it sends first still stands. So does a value over 15 s
early that [has blocked its client](early-reading-blocked-client.md).

**Tests.** `EarlyReadingTest`, and `BatteryHealthTest.earlyClockUsesUpNoSecond`, which replaces a test that expected the conflict.
A [later fix](blocking-early-reading-displaced-true-one.md) moved the wait to the shard.
