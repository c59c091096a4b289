# Answering a household

A question about one battery needed a bundle for each period and a sum made outside the product, in which superseded revisions were easily counted twice.
None of the commands below has been timed on a large fleet.

| Need | Chosen | Rejected |
|---|---|---|
| A month's energy | The client sums each latest revision's `batteries.csv`. It downloads every battery's row even for one battery. | An index on the settlers, which each correction would have to maintain |
| Readings over a span | `explain` replays each period's latest bundle | A query of the metering shards, which delete archived entries |
| Fleet listing | The leader returns pages by battery index, and the client filters | Filters on the leader, where a selective one decodes the whole fleet on the thread that acknowledges instructions |

## Setpoints are not listed

Setpoint columns are indexed by region offset. A battery takes the next offset when it is enrolled or its move takes effect, and each
dispatch entry of any type puts at most one move into effect. A bundle holds only the registry entries of earlier periods, so it does not
determine whether a move came before or after a nearby enrolment. A guess could show a neighbour's setpoints. The history of offsets would have to
be journaled or carried in the settlement state first.
