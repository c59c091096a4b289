# One slow hub delayed other regions, or made the gateway exit

**Found by** a model acting as a tester, with a hub of 2,500 batteries that took 1.2 ms to relay each setpoint.

**Symptom.** Healthy batteries of another region followed an accepted instruction after 13 to 30 s. With few other devices, the gateway exited with `ArithmeticException: / by zero`.

**Cause.** `SendLimiter` took the hub's expiries for congestion of the gateway's whole path, and cut the rate by an eighth every 100 ms. Its floor was the number of statuses in that interval,
which is 0 while a hub is busy. The hub's next 1,000 resends were then charged at that rate.

**Fix.** A hub has [its own window](../connection-window.md), and neither its answers nor its setpoints count for the limiter. A prompt refusal is no sign of congestion. The floor is one setpoint a
second for each attached single battery, and at least 640 a second, so one slice owes at most 38 ms.

**Test.** `SlowConnectionTest.slowHubDelaysNoOtherConnection`.
