# Changing a journal's voters

This is a design. The product's replicas are still fixed when a cluster is created.

## Problem

A cluster cannot grow from three dispatch replicas to five, and one that has lost a site for good cannot shrink, so each later restart needs `cluster resume`.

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

## A prototype

Commit `9fd8a029`, on the branch `leader-membership`, has these rules in the consensus library, for voters among a fixed list of replicas. It passes the library's tests, and 2,000 seeds of random faults with changes between three and five voters.
It is not in the product, since nothing could call it yet. Its first version sent the membership in every message, and the 24 more bytes in each heartbeat stopped a transfer over the tests' slowest link. It now omits the initial one.

## What else it needs

- The replica list must be able to grow: the crash vector, the topology, certificates and the clients' trackers all take its length from the settings.
- Journal time, the round trips to a majority, and `cluster status` count replicas, and must count voters.
- A command, its audit entry, and a test under load.
