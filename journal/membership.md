# Changing a journal's voters

[docs/replicas.md](../docs/replicas.md) has the procedures.

## Problem

A cluster could not grow from three dispatch replicas to five, and one that had lost a site for good could not shrink, so each later restart needed `cluster resume`.

Raft changes one server at a time, because a majority of the old set and one of the new then intersect. That is not enough here. Every start [recovers](../docs/fault-model.md#recovery-on-every-start) from peers, since a disk may be an old copy, and
an old copy names an old set of peers. With voters A and B, add C. A and C are a majority, and commit both the change and an entry. A restarts on its old disk, recovers from B, which knows of neither, and those two elect a leader without the entry.

## Options

| Option | Verdict |
|---|---|
| One server at a time, as in Raft | The counterexample above |
| The membership as a log entry | A replica whose log restarts after an archived prefix would need it from a snapshot, which may arrive only after its recovery |
| **The membership beside the term, in every message, with a joint step** | Chosen. It spreads as the crash vector does |

## Rules

`models/check membership` has a counterexample without each of these.

1. A change passes through a joint membership, whose quorum is a majority of the old voters and one of the new.
2. A leader takes a step only when a quorum has synced the present membership in its term, and holds the entries committed before that.
3. A replica does not vote for a candidate with an older membership.
4. A recovering replica adopts the newest membership among the responses. Those must then intersect every majority of both its sets.

A leader also gives the membership its own term before its first step. No counterexample shows that this is needed.

With three replicas, three terms, two changes and one old disk, Spin searches 3,293,352 states without a violation. With four replicas and two terms it searches 11,292,087.
An election, a commit and a recovery are single steps in it. `models/recovery.pml` justifies that for a fixed set, and the two have not been checked together.

## From a fixed list to a growing one

A prototype (`9fd8a029`) had these rules for voters among a fixed list of replicas. Every array, message and client took its length from the settings.

| Question | Options | Choice |
|---|---|---|
| How do nodes learn of a new replica? | Restart each with new settings; a list in the membership; the `[hosts]` that they already reload | `[hosts]`. A node needs the address anyway, and no restart costs a handover. Arrays have one element for each of the seven possible replicas. |
| Who are the learners? | A second set in the membership; whoever is listed and does not vote | The latter. It needs no state and no command, and a recovering replica asks every listed node, so an empty disk finds voters that have all been replaced. |
| Who voted at creation? | A key in `cluster.toml`; the replica's disk | The disk. An older `cluster.toml` lacks the key, and its default would become five as soon as someone listed two more nodes. In older metadata, the length of the crash vector gives the voters. An empty disk has a guess that any real membership outranks. |
| Where is the membership stored? | The prototype's own file; the metadata | The metadata. With the file lost, a replica would have derived voters that never existed from its longer crash vector. One write now also makes the crash vector durable together with the membership. |
| Where is the audit entry? | A dispatch request; the first entry of a new term, as for `cluster resume`; an entry that consensus appends in mid-term | The last. A shard needs no dispatch journal for it, and it costs no election. The state machines take indexes from the journal, so they needed no change. The change waits for its commit. |
| How few voters? | Three, as in the prototype; two | Two, or a shard could not shrink at all. Each of two voters holds every committed entry, so one recovers from the other. The shard pauses during that restart, as it did with a bare majority of three. |

A request leaves no state until it can begin, so a command that times out cannot take effect an hour later. It begins once the new voter has synced the commit index of the
*previous* request, 100 ms earlier. Under steady load a distant replica never has the present one.

Journal time, election ranks, round trips to a majority, `cluster status` and a restore's test of completeness all count voters. Clients learn them from the replicas' answers to their watches.
A heartbeat still omits the initial membership: its 24 bytes stopped a transfer over the tests' slowest link.

The command first checked only each single step. `remove-voter` for all three voters then removed one, and failed with two left. It now checks the final set first.

## Settlers

Settlers have no log of their own, and their majorities serve three purposes: signing, knowing what may be published, and confirming the archive. Each node counts the settlers of its start.
One settler joins at a time, and the next only when all nodes have restarted and all settlers are ready, so any two majorities in use intersect. A settler ignores the signature of one that it does not count yet.
Otherwise the old and the new one would be a second, disjoint pair.

| The trust file's threshold | Verdict |
|---|---|
| Keep it | Two of five keys could forge a statement, which is weaker than two of three. |
| Raise it | Every earlier statement with two signatures would fail. |
| Raise it from a future seal, in the same step as the new key | A settler whose files arrive late would publish that seal with too few signatures, for good. |
| **Raise it from the next seal, after every settler counts the new one** | Chosen. No timing matters, because each settler already waits for the larger majority. |

Removing a settler is not built. It holds nothing that its peers and the archive lack, so a lost one is moved to another host.

## Evidence

| Check | Result |
|---|---|
| The consensus library under random faults, with 2 to 7 voters (`RandomFaultScenario 1000 7000 v`) | 6,000 seeds, no failure |
| The whole system (`bin/simulate-faults --first-seed 2000 --seeds 7000 --scenario random_faults`) | 4,200 seeds, of which a third change voters: 4,949 additions and 6,086 removals, no failure |
| A seeded bug in which replicas that do not vote count toward a commit | Caught at seed 9 |
| A seeded bug in which a recovering replica ignores a newer membership | Caught only at seed 2,184, and by the check of journal time. The simulation rarely reaches rule 4's counterexample, so `MembershipTest` has it as a scenario, which fails with that bug. |

One later seed dated an entry 4.9 s ahead. All replicas had restarted with two voters, and three of the five hosts that they heard had fast clocks, including one voter's. Three voters would have outvoted
that one. Two must follow the hosts, or one slow clock would hold journal time back. That is outside the fault model, so seeds that change voters now give a replica a wrong clock only if no other host has one.

The simulation's `[hosts]` never changes, and it has no settler that signs. Only the tests with real processes cover those.

## Growth under load

These are all complete runs of `grow_under_load.py`, on a machine that other work shared. Each killed ten nodes, among them the dispatch leader three times. None had a violation, and each counted every acknowledged reading once.

| CPUs | Batteries | Accepted | Acknowledgement p50, p99, maximum | Readings | Verdict |
|---:|---:|---:|---|---:|---|
| 20 | 3,600 | 5,000 of 5,000 | 9, 104, 236 ms | 606,149 | Failed: the load ended before `authority retire` did |
| 20 | 9,000 | 6,680 of 6,680 | 9, 159, 290 ms | 1,812,149 | The same |
| 4 | 900 | 8,360 of 8,360 | 53, 637, 1,665 ms | 240,510 | Every step was under load. Failed on latency, with 25 processes on four CPUs |
| 16 | 9,000 | 6,680 of 6,680 | 4, 75, 257 ms | 2,004,357 | **Passed,** at `f0e3cd36`, run by a model that wrote none of it |

In the second run, `retire` was refused until the simulated clients had exited. The probable cause is a battery's handshake that began with the old certificate, when its gateway was killed, and ended after its turn to reconnect.
Two smaller runs did not reproduce it. The simulator now closes such handshakes, and the third run had no delay.

The run also showed that an operator's program had to restart to use a renewed certificate. `ApiClient.open` now follows its directory, and opens each connection before it closes the old one.
