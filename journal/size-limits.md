# Size limits: refuse or divide before the append

## Problem

Five limits were enforced by an exception, or by refusing the request that would have ended the trouble. An exception
on the leader repeats on each successor, because the cause is in the replicated state or in a request that is sent again.

| Case at 2,000,000 batteries | Options | Choice |
|---|---|---|
| A stalled gateway's deliveries make one entry of 44 MB. | Several entries in one tick would pass the 32 MiB of pending bytes, and instructions would be refused. | At most 2 MiB in each tick. The gateway's deregistration waits for the last of them, about 2 s in this case. |
| A profile of eight points takes 34 MB once retired batteries put zeros in its columns. | A higher limit only moves the case. Several entries would make an instruction not atomic. | A journaled refusal. A re-split cannot be refused, so acceptance also bounds each region at 32 bits for each setpoint. |
| 1.7 GB of events, the fleet and a staged import exceed the 2 GiB of one array. | Streamed snapshots would remove the limit, but they change every state machine, and the 6 GB heap is the next limit. | The three share 1.8 GB. The oldest events give way, which the API already reports as an unknown outcome. An import is refused at 1.5 GB. |
| One revocation sends each gateway the whole list, 7 MB, ahead of its grants. | Differences in the feed would still send a new gateway everything at once, and other nodes had a second copy of the logic. | Every node polls for pages of 1,024. Both older paths are deleted. |
| A full disk refuses `cease` and the statement digests that precede archiving. | | The reserve admits what stops batteries or frees space, and what follows from accepted work. Availability changes stay out, because they never end. |

The bounds were tested against the classes, not on a cluster of that size. The disk case was run on three replicas with
`tmpfs` disks and under 350 MiB free. Before the change, `cease` was refused and a settler archived nothing in 25 s; after it,
`cease` was accepted and the settler archived 75 files.

## A trap

A silent gateway's deliveries were marked as due on every tick until it was deregistered. With a bounded entry, the same
first 2 MiB would have been journaled for ever. A delivery now becomes due only if the marking adds a battery.

## What accumulates over requests

Each request was bounded, but not what many of them leave behind, or what the leader derives from that.

| State | Bound | Bug |
|---|---|---|
| A zone's shares | Divided into entries of 500 KB | [A large zone](bugs/large-zone-limit-stopped-every-leader.md) |
| Baselines and prices | Refused before the append | [A merged baseline](bugs/merged-baseline-outgrew-its-entry.md) |
| Former ratings | Messages end after 1 or 3 MB; counted in the fleet's 1.5 GB | [A gateway that never recovered](bugs/rating-history-blocked-a-gateway.md) |
| Copies of one reply | 50 MB a second | [Equal queries](bugs/equal-queries-stalled-the-leader.md) |
| Restriction ids in `CallPreconditions` | 131,072 buckets | Only read |

The leader also checks an instruction with `Instruction.findViolation`, the replay's own rule, and refuses one that breaks it. No input is known to cause that.

## Still unbounded

A ramp's re-split can have eight columns, so acceptance also bounds those at the bits of the region's greatest rating. A rating that is raised during the ramp is not covered. That takes one region
of over 1,000,000 batteries, and was not reproduced.

Revocations are never dropped, at 36 bytes each in the snapshot. They fit in the unshared 347 MB up to several million.
