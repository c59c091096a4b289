# One identity's flood failed others' requests, and changed the leader

- **Found by** a model that tested [a stream of ceases](stream-of-ceases-stalls-dispatch.md). The refused revocation was a lead of a model that read the code.
- **Symptom.** 64 connections sent batches of 200 for one region. Another identity's instructions for other regions were late or refused, and its queries failed.
  No revocation of the flooding identity could pass that api node.

| Cause | Fix |
|---|---|
| An api node refused queries and commands once it had 1,024 open calls of any kind. | `OpenCallLimits` counts them apart from instructions. |
| One identity could take all 4,096 unanswered instructions. | Every identity may have 200, whatever the others have. |
| The leader cached only the ids that it had decided itself. A new leader looked up each id of each batch element in the event store, which stalled it until the next election. | It caches every predecessor's lookup for up to 1 s. |
| The leader decided small instructions as they arrived, so the backlog was in its socket, and then in its unapplied entries. Nothing can pass either. | A turn has at most 64 submissions, and the next waits until at most 64 committed entries are unapplied. |
| The queue was first come, first served. | `FairSubmissionOrder` lets identities take turns in separate regions. |

## Result

Real processes with the C1 compiler only, on 7 shared CPUs at load averages of 19 to 38. Each cell covers two floods of 10 s with instructions.

| The other identity's requests | Before | After |
|---|---|---|
| Terms that began | 8, 7 | 0, 0 |
| Queries at the flooded node that failed | 25 of 26, 39 of 40 | 0 of 44, 0 of 25 |
| Instructions at that node without a final outcome | 16 of 18, 15 of 17 | 0 of 44, 0 of 27 |
| Instructions at the other node, median and maximum in ms | 593 / 1,029, 796 / 1,092 | 74 / 264, 66 / 176 |

Without the limit on unapplied entries, the last row was 622 / 1,236 and 692 / 1,252.

## Remains

- An instruction waits for the backlog of its own regions. If it passed, the whole backlog would be refused `out_of_order`, also an ordinary burst of bookings.
  `InstructionFloodTest.instructionForAFloodedRegionDoesNotWaitForTheBacklog` is expected to fail.
- The flooded api node parses and refuses batches on its one HTTP thread. A flood of ceases delayed instructions there by 550 ms at the median. The first such flood
  after a start delayed one by 1.4 s at the other node too, and in one of three runs, under a profiler, changed the leader.

**Cost.** While several identities have queued submissions, each turn sorts the queue.

**Tests.** `InstructionFloodTest` and `StopStreamTest.instructionOfAnotherIdentityDoesNotWaitForAllQueuedCeases`.
