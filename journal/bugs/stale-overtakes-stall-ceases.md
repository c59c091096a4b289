# One identity's batches of stops made other identities' ceases fail

[Sequences](../request-order.md) have since replaced this mechanism and its tests, and closed the cases that it left open.

- **Found by** a model that tested [the limits on ceases](stream-of-ceases-stalls-dispatch.md).
- **Symptom.** Six connections sent batches of 200 cancellations of an unknown id for 8 s, and then batches of 200 ceases.
  During the ceases, the leader changed about once a second, and a second operator's ceases were answered `pending` or `no_quorum`.
- **Cause.** Each such cancellation journals an overtake, and those of the last 5 s stay until another is recorded. `IssueOrder` copied all of them
  for every instruction and cease, which took 38% of the replicas' profile samples. The turn's budget does not count that work.
- **Fix.** `IssueOrder` indexes overtakes by issue time and by overtaken id. A decision reads none unless one with regions has its issue time, and then only
  those that are connected to such an overtake, or for a cease to its own id. Decisions and the snapshot are unchanged.

Real processes on 7 shared CPUs, at load averages of 17 to 23:

| During the ceases | Before (2 runs) | After (3 runs) |
|---|---|---|
| The second operator's ceases that were not accepted | 0 of 6, 2 of 6 | 0 of 18, 0 of 15, 0 of 20 |
| Their longest wait | 1.9 s, 2.4 s | 0.9 s, 0.8 s, 0.4 s |
| Terms that began | 8, 9 | 4, 3, 1 |

- **Remains.** This flood still changes the leader. In the one run whose logs were read, each election coincided with a pause of a whole replica process.
- **Cost.** Three more map entries for each retained overtake.
- **Test.** `IssueOrderTest.readsOnlyTheOvertakesThatCanOrderARequest`.
