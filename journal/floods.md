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

## Result

One run of 10 s for each cell, on an otherwise idle machine. Cells are the other identity's p50 and p99 in ms, and how many of its 1,080 answers took over 500 ms. In the first two columns, two benchmarks shared the machine.

| Flood | Before | A flood ends with its backlog; 40 ns a setpoint | It ends a second later; 80 ns |
|---|---|---|---|
| Fleet-wide ceases | 4,016; 5,598; 960, and 4 changes of leader | 312; 906; 239 | Not run |
| Fleet-wide instructions | 3,683; 3,848; 920, and 4 changes | 97; 354; 0 | 19; 306; 0 |
| Regional ceases | 2,505; 5,065; 960, and 1 change | 251; 1,447; 196 | 75; 1,353; 136 |
| Regional instructions | 761; 1,360; 907 | 292; 1,002; 181 | Not run |

No leader changed in the later runs, and every instruction of the other identity was accepted. **But a flood can still delay an eighth of them beyond 500 ms.** In the last run of regional ceases, queue and commit each took at most 113 ms, and up to 1,127 were spent
outside the leader's stages: in the benchmark's api node, or in the leader's socket. Which of the two was not traced.
With 1,000,000 batteries on 6 gateways, the same flood kept the node thread as busy, but that time was at most 53 ms, and no answer took over 265. That points to the process that the api node shares with 168 gateways.

**The cost.** A large batch of bookings is a flood too. It takes about twice as long as before, and another identity's instruction in its regions refuses the rest of it, where that instruction used to wait.

## Copies counted twice

On [separate hosts](where-the-time-goes.md), the ordinary workload then waited in the leader's queue: 121 ms at p99, against 6 before. The longest waits followed a fleet-wide instruction, and were its split
plus about 175 ms, whatever its commit took. That fits a flood's pause of 80 ns for each of 2,000,000 setpoints. The client sends each request through two api nodes, so one fleet-wide
instruction filled the whole bound, and any other request made a flood. A backlog now counts one copy of each id.

**Wrong guesses:** cold splits after a handover, and the bound on unapplied setpoints. `LeaderBenchmark` showed neither the pause nor that bound, because it sends one copy.

## The bound was too low for large fleets

Twice the fleet is two fleet-wide instructions, or 60 ordinary ones with 40 regions. Two bursts that wait for an election hold up to five fleets, so an ordinary operator was paced
just when it could least afford it. The bound is now eight fleets. At 2,000,000 batteries that is about 200 ms of decisions, as the 640 small requests are. The bound on unapplied setpoints stays at two.

Not chosen: pacing only while another identity waits. The pause also leaves time for commits and grants, which a lone flood needs as much.

The pace was too low as well. An ordinary workload makes 10,000,000 setpoints a second at that size, and a flood got 12,500,000 less the time of its decisions. So on a starved host one false flood never ended: `LeaderBenchmark`
on four CPUs queued for 744 ms at the median. At 4,000,000 batteries it could not have drained on any host. A whole fleet's setpoints now pause for at most 80 ms, which at 2,000,000 is the 40 ns of the table above.

That was not enough with a third of a core: pauses and slow decisions added up to more than the workload's time, and every answer was `pending`. A pause now shrinks by as much as its decisions took longer than it.
