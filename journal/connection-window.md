# A window of setpoints for each shared connection

## Problem

Three faults had one cause: nothing knew what a single connection can carry.

- [A hub on a 2 Mbit/s link](bugs/hub-link-expires-setpoints.md) got all its setpoints in one packet with one deadline, and each resend repeated that.
- [One slow hub](bugs/slow-hub-stops-gateway.md) made `SendLimiter` slow the whole gateway, down to a division by zero.

## Decision

`ConnectionWindow` limits the setpoints in flight on one hub connection. Sessions without room wait in one queue for each connection, and are served before any new fan-out, so that
instructions beyond the hub's rate starve no battery. `SendLimiter` counts only batteries with a connection of their own, for the [shared bottleneck](congestion.md) that it was built for.

| Rule | Reason |
|---|---|
| There is no limit at first | A healthy hub gets a fan-out in one write, as before. A slow one wastes two rounds, once for each connection |
| A battery's second failure in a row reduces the size, if it is an expiry and no later setpoint has overtaken that battery | About 2.6% of field round trips are late. Reacting to each would cost a healthy hub several round trips for its next fan-out |
| The size is the count in flight, scaled so that its queue takes half of the time that a deadline leaves | It needs one measurement. Halving needs five rounds of 3 s for a hub of 2,500 that takes 1.2 ms for each |
| It grows by the same formula, at most fourfold, from a setpoint in the window's second half | See below |
| A full window without a measurable queue returns to the largest size that has worked | A stall of a healthy connection then costs one round trip |
| Setpoints on a limited connection get the longest deadline | A battery's round trip then depends on its position in the queue, so its last one predicts nothing |
| A stop without room is first sent as a revocation | That has no deadline |

## What was tried or rejected

`SlowConnectionTest` has 600 batteries behind a hub with a round trip of 20 ms.

- **Growth from every answer** (tried). With 5 ms for each setpoint, the size rose to 41 where 24 fits, and 12 of 1,800 setpoints expired. Part of the count in flight is on the way back and in no queue,
  which matters when a count of 10 is multiplied by four. With growth only from the second half, none expires. A window of 20 then needs two fan-outs instead of one to regain 600.
- **A missing answer as a loss** (tried, in `de7a55c4`). One battery that its hub had lost reduced the window of the other 599 to 4. So did 50 with slow links behind the hub.
  A connection delivers in order, so only an answer that is late, and not overtaken, shows a queue. It counts even after its timeout.
- **One more for each timely answer** (rejected by argument). The first answers of every fan-out are timely, so the size would grow until it fails again.
- **Each battery's own least round trip as the base** (rejected by argument). It includes the queue of the packet in which it was measured.

## Cost

`DeliveryBenchmark` ran 35 s of `stress` with 36,000 batteries and 6,000 instructions a minute, on four CPUs of a busy host. "After" is `2a482e9d` with only this change and
[the command's state](bugs/ended-lease-counts-as-command.md). The runs alternated. Latencies are in simulated time, and the same in each run.

| | Before | After |
|---|---|---|
| Hubs: CPU ns for a battery-second, six runs | 1,248 to 1,497, mean 1,338 | 1,273 to 1,486, mean 1,381 |
| Hubs: p99 of acknowledgement and delivery, ms | 48, 288 | 48, 288 |
| Hubs, `--shared-queue-us 60`: the same | 56, 266 | 57, 269 |
| Single batteries: CPU ns, three runs | 5,038, 5,140, 5,437 | 5,345, 5,256, 5,542 |
| Single batteries: p99 | 54, 219 | 57, 219 |

The delivery logic so costs about 3% more, which is within the spread behind hubs. Allocation did not rise. `bench` with 36,000 batteries behind hubs gave the gateway 0.09 and 0.10 cores both before and after.
Its latencies varied with the host's load, and are no evidence.

## What remains

Probes, renewals and continuations have no deadline and are outside the window. A hub whose probes alone take over 200 ms is `slow_link`, and is not offered.
On a limited connection, a battery that does not answer occupies its position for about 3 s.
A hub's batteries are offered however long a whole fan-out takes: 2,500 at 1.2 ms each need over 3 s.
