# The order of requests with equal issue times

## Problem

Operators pipeline requests through two api nodes, and many date them in whole seconds. `after` named only the previous request, so the leader inferred the rest of a chain. It kept three
histories (of predecessors, of successors and of 100 ms windows for resubmissions), and journaled a graph of overtakes that each decision searched. That was 306 lines in memory and 209 in
replicated state, after seven fixes, and two cases still reordered:

- [A resubmission](bugs/request-overtakes-through-resubmission.md) that arrived over 100 ms or a change of leader late.
- [Two missing requests](bugs/overtake-lost-at-later-issue-time.md) before one of an earlier issue time.

Both had expected-to-fail tests. In both, nothing that had arrived said which request came first.

## Options

| Option | Result |
|---|---|
| Longer windows, or replicated histories | Every window has a later resubmission, and each costs unrelated requests its length. Not built |
| Require distinct issue times | Breaks every client with whole seconds, and still needs a tie-break at 6,000 a minute in one millisecond's burst. Not built |
| One sequence for each client across all regions, without gaps | A lost request blocks its client, and every client that ever existed stays in the state. Not built |
| **`(issued_at, sequence)` for each region and client** | Chosen. One comparison. Sequences matter only for the region's latest issue time, so the next time clears them |

A region holds at most 256 clients for one time. Evicting one would forget an order, so a further client's instruction is refused. Its cease is accepted without being recorded, which is safe
because that client's instructions stay refused.

## Without a sequence

The leader no longer accepts an instruction ahead of its predecessor, so it has nothing to remember. It answers `predecessor_missing`, which is not final.

- **Wrong guess:** that such a refusal is as simple as the api node's own. "Not final" promises that this attempt never gets an entry, but the api node resends every 100 ms, and a copy can arrive after the
  predecessor. The leader therefore caches the refusal by call id, and drops a copy that was addressed to another term. An api node that has sent the attempt to two terms answers `pending`.
- **A stop must not be refused,** so it is the only request that still journals an overtake. That refuses the passed id, and the other instructions of that issue time in the cease's regions, since any of them may
  precede the missing one. Both are lookups, not a search.
- **Lost:** without a sequence, a chain through a resubmitted id is no longer ordered at all; before, it was ordered if the resubmission was on time. An instruction two steps behind a passing cease, with
  its issue time and region, is now refused too.

## The client

The sequence could be a component of `OperatorInstruction`, assigned at construction. But a program that builds an equal instruction again for its retry would get a higher sequence, and overtake.
`OperatorClient` therefore assigns it at the first submission of an id and issue time, and keeps it for a minute. A program that must keep the order through its own restart passes its own.

## Checks

`SequenceOrderTest` has both open cases, and random arrivals of two copies of a chain through changes of leader. A third of the simulation's runs use whole seconds, and its checker compares
the sequences that the operator assigned with the journal's order. The seeded bug `sequence-ignored` shows that this check can fail.
