# Fairness among the callers of queries

The dispatch leader pauses after each query for about twenty times its cost, so that readers cannot slow instructions.
All queries waited in one queue. A fleet query at 180,000 batteries pauses it for 14.4 ms, so a viewer with 250 distinct
ones put 3.6 s in front of the operator's lookups, which time out after 3 s (row B6).

Only the chosen option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Cache capacity, or round `duration_s` | Fixes one query. `start_at`, event pages and battery lists do the same. |
| Priority for the operator role | An auditor still starves, and so does one operator behind another |
| One open query for each caller at the api node | No change of protocol, but a caller gets one answer for each round of leadership confirmation, and a lookup that waits for a barrier blocks its others |
| Round robin by caller at the leader | A fleet query costs 120 lookups, so the viewer would still take 99% of the time |
| **Start-time fair queueing by caller, charged by the pause** | Equal time for each caller across all api nodes. A caller with no backlog waits for about one pause of each other caller. |

Two relatives appeared in the code.

- The leader kept queries that their clients had abandoned. A caller that asks again after each timeout adds work faster than
  it is served, and at 8,192 open calls the leader reports `overloaded` and instructions are refused. A query is now discarded
  after 1 s. The client resends every 100 ms anyway, so one that is still awaited comes back.
- An api node allows 1,024 open queries, and one caller could hold them all through HTTP/2. A fixed limit for each caller fails
  with enough callers. A caller may now hold no more than remain free, so `n` callers leave `1 / (n + 1)` of the capacity.

A query that times out while a leader is reachable now says `overloaded`, where it used to say `no_quorum`.

`QueryFairnessTest` keeps 250 distinct capacity queries of a viewer open against 60,000 batteries. Before the change an operator's
lookup got 503. After it, all 40 of the operator's queries were answered, and the viewer still got answers.
