# Floods by one identity

## Problem

An operator's program that loops can keep 1,024 ceases or 4,096 instructions unanswered on each api node. `LeaderBenchmark --extra-load` adds 1,024 to the usual workload, at 2,000,000 batteries
in 330 regions. These are single runs of 10 s on a busy machine, and the cells are the other identity's 1,000 instructions.

| Flood | Acknowledgement p50, ms | Unanswered after 3.25 s | Changes of leader |
|---|---|---|---|
| Fleet-wide ceases | 3,844 | 864 | 7 |
| Fleet-wide instructions | 3,884 | 783 | 2 |
| Regional instructions | 1,795 | 0 | 0 |

There were three causes.

- The leader decided as fast as it could, until 64 MB were pending. Every commit and every grant then waited behind those entries, and followers reported the delay as a slow leader.
- A cease that had waited 100 ms passed the queue, with a slice every 5 ms. A fleet-wide cease takes longer than that, so a flood of them had the whole thread.
- No instruction could pass another in its region, because the earlier one would then be `out_of_order`.

## Options

| Option | Verdict |
|---|---|
| A rate limit in the api node | It counts requests, whose cost differs by a factor of 100, and it would have to refuse ceases |
| Refuse a backlog's excess as `overloaded` at the leader | That refusal is not final, so the leader must remember it for every copy of the call. It would also refuse a day's bookings |
| Order instructions by issue time only within one identity | An older instruction could then displace a newer one |
| Pause for twice the elapsed time of each decision | Built. On a starved host an ordinary backlog became a flood, got a third of the thread, and never drained |
| **Pause by counts, and let others pass** | Chosen |

A backlog is a flood by its size in setpoints, so there is no timer. The bound is twice the fleet, so one cease for each region is never a flood. It stays a flood for a second after its backlog has
shrunk, since a client that resends each answer would otherwise stay just below the bound. It becomes one only when one of its requests is decided, so an operator who sends a fleet-wide cease three times during an election still stops the fleet.

The same bound applies to the setpoints that are decided but not applied. Without it, a slow link to the followers would move the backlog into the journal, where nothing can pass.

**The cost.** A large batch of bookings is a flood too. It takes about twice as long as before, and another identity's instruction in its regions refuses the rest of it, where that instruction used to wait.
