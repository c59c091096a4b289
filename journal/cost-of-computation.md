# A cost of computation in the simulation

## Problem

Tasks took no simulated time. So no seed could show [the livelock](bugs/deregistration-waits-for-accounting.md) that stopped dispatch at 2,000,000
connections, in which a correct task ran too often and for too long.

## Options

| Option | Verdict |
|---|---|
| Charge each task its real CPU time, or its allocated bytes | Rejected. Both depend on the compiler, so a seed would not repeat. |
| A fixed cost for each message and each byte | Rejected. The livelock's tick sent almost nothing. |
| Calls such as `chargeWork(count)` in the product | Rejected. The bug is the loop that nobody thought expensive, and so would have no call. |
| **Count method calls and backward branches in the bytecode** | Chosen. It takes a class loader of 100 lines on the JDK's class file API, and nothing in the product. |

`SimulatedEnvironment` reads that count as a clock. Within a task, time advances with it, so time slices end as they do in production. Messages and timers leave
at the time that the task has reached, and further inputs wait. The worker has its own timeline, and building a gateway's update is free, as on a link thread.

The usual seeds have a dozen batteries, for which no loop is long. So one scenario has its own cluster of 18,000, and a step costs 300 ns.

## Result

Four seeds, two of which lose the leader:

| Code | A step | Leader busy | Result |
|---|---|---|---|
| Unchanged | 50 ns | 5% | Passes; the longest acknowledgements average 285 ms |
| Unchanged | 300 ns | 33% | Passes; 288 ms |
| `silent-gateway-abandoned-in-each-tick` | 0 | 0 | Passes; 285 ms |
| `silent-gateway-abandoned-in-each-tick` | 300 ns | | Fails `LATENCY`, at 668 ms |

The seeded bug is not the old code, which no longer fits the leader. It has the same two parts: work for each silent gateway, open delivery and battery in each
tick, and a deregistration that new instructions postpone.

A seed takes about 8 s. Work inside the JDK, such as a `BitSet` operation on a whole region, counts as one step, and memory, the collector and the kernel cost nothing.
So the scenario finds work that grows wrongly, and says nothing about real speed.
