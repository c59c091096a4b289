# Review of the documented limits

At da58602, a model listed where the documents promised less than the requirements, and where they contradicted each other.
Another model then compared each item with the present documents and known issues, and spot-checked constants and checkers in the code. It ran no experiment for this.

## Limits

| Limit | Verdict | Reason |
|---|---|---|
| 500 ms is a target, and the liveness bounds start after a fault | Kept | No protocol bounds time on a stalled machine, and batteries need time to move. Late answers without idle CPU are a known issue. |
| A site loss at 2,000,000 connections stopped dispatch | **Open bug** | [One cause](bugs/busy-leader-hands-over.md) is fixed. The run was not repeated. |
| Instructions are refused for size or missing prices | Kept | They could not be settled or verified. Reaching the size under `gb-balancing/2` is a known issue. |
| A restart in a bare majority stops a journal | Kept | The running replicas cannot tell an old disk from a current one. |
| Slow links, skewed clocks and shared certificates are not dispatched | Kept | Their setpoints would miss the deadline, or their energy could not be counted. |
| `pending` and `outcome_unknown` | Kept | A leader that is cut off does not know the result, and memory is finite. |
| Acceptance is not delivery | Kept, with an **open bug** | A battery may be unreachable. Long waits without idle CPU are a known issue. |
| Two old disks, a resumed memory image, a duplicate node or a lie | Kept | A quorum must remember what it confirmed. |
| A restore can lose entries, and ends bookings | Kept | A majority's disks are gone, and a lost entry may have ended any booking. |
| An unreachable battery runs on for 15 s; firmware and clock rates must be sound | Kept | Only the battery's own timer can stop it. |
| A booking supersedes from its start | Kept | It would otherwise stop the present level. |
| The battery names a reading's instruction | Kept | Only it knows. |
| Verifiers ignore re-splits, and `explain` shows no setpoints | Kept | They affect no statement. Showing them would be a feature. |
| Readings outside an enrolment or rating earn nothing, and a second value is ignored | Kept | A later enrolment, rating or resend must not change money. |
| Readings over 854 days old or 15 hours early are refused; old periods are revised daily; the client's queue is in memory | Kept by choice | They bound storage and work, and lose no acknowledged reading. |
| Revision 0 may lack readings, and needs two settlers | Kept | A stopped shard must not stop settlement, and a correction counts them. Most clocks being ahead looks like an outage. |
| The benchmark compares readings by battery and period | Removed | It also looks up each acknowledged second in the bundles (`HistoryCheckerTest`). |
| A bundle proves no omission, meter or price | Kept | That needs evidence from outside the journal. |
| The verifiers disagreed on large partial sums | [Fixed](bugs/verifiers-disagree-on-partial-sums.md) | |
| An old verifier refuses a new algorithm, and a lost archive file fails its exports | Kept | Neither can be recomputed. |
| SLSA Build Level 1, without a pinned JDK | The level is kept, and the JDK is pinned | Level 2 needs a hosted builder. |
| Links and inverters are simulated, in few runs | Kept | The project has no real fleet. |

## Contradictions

| Subject | The documents now say | Changed in this review |
|---|---|---|
| Older instructions after an acceptance | No displaced part starts, from the newer one's start | |
| A final refusal | That content never takes effect; an id's first outcome stands | |
| How long an id is kept | Normally 24 hours after its last span | OpenAPI lacked "normally" |
| Lost disks | A minority may start empty, and a majority needs a restore | |
| No replica has a leader | A restart needs 4 of 5 | |
| Upgrades | Rolling, except to format versions 2 and 3 | |
| Refusal of a cease under load | Only a flood of its identity's own ceases | The settlement page still said "never refused" |
| A superseded setpoint | At most `hold_timeout_s`, as both checkers require | |
| Power after a span | Up to 5 s into an adjacent span | |
| The split | Pro rata among regions only | |
| A reading is journaled once | Unless every replica loses an interval file | |
| The second in which a rating rises | The reading is accepted, and earns nothing above the old rating's limit | |
| Entry types and sizes | No reserved range; replicas write 32 MiB and verifiers accept 64 | |
| A ruleset's default start; reasons for 422 | The first possible period; the list has `too_many_unexpired` | |
| Released firmware | The changelog lists what it must change | |
| Delivery p99 | 0.3 to 0.5 s, and 1.1 s near full output without the protocol extensions | |
