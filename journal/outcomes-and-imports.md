# Outcomes and fleet imports

Both put millions of rows in a state machine whose thread must not stall for more than a few
milliseconds. Figures are from a shared 32-core machine under other load.

## When a refusal is true

`no_quorum` and `overloaded` promise that the attempt entered no log. The obvious design lets the leader
answer `overloaded`. That is wrong on a network that delays and duplicates: another copy of the request
can arrive later and commit. So the leader never refuses an attempt. It reports its admission state to a
probe every 50 ms, and the api node refuses only what it has never sent. After the first send the only
answers are the journaled outcome and `pending`. The cost is that, for up to 300 ms after a partition
begins, requests get `pending` where a refusal would have been true.

## A day of outcomes

Today's peak sustained for 24 hours is 2,880,000 outcomes.

| Option | Why not |
|---|---|
| A hash map of objects | Rehashing, and copying for a snapshot, are proportional to the day |
| Keep id and index, and read the entry back | Replicas could not delete archived entries for a day: over 400 GB at the design size |
| Chunks of 8,192 events in flat arrays, each with its own hash table | Chosen |

With 2,880,000 outcomes the chunks hold 546 MB. Capturing a snapshot takes 0.07 ms, because it shares the
arrays. Encoding and restoring take 89 ms each. Looking up a new id probes all 352 tables and takes 26 us.
Only the chosen option was built.

## Atomic import

| Option | Why not |
|---|---|
| One entry | 2,000,000 rows exceed the entry limit, and would stall the thread for seconds |
| Enrolment entries that count only after a commit entry | Both verifiers would have to implement the transaction, across seals |
| Stage rows, then let any leader turn them into plain enrolment entries | Chosen. Rows are journaled twice |

Each step compares staged rows with the committed fleet, so a new leader needs no cursor.

| Rows | Time | Machine load |
|---|---|---|
| 180,000, with `rubicell fleet import` | 8.0 s and 6.3 s | about 60 and 14 |
| 180,000, with `curl` | 5.4 s | 43 |
| 2,000,000, first attempt | Failed after two client timeouts of 60 s | 60 |
| 2,000,000, after the two changes below | 64 s | 55 |

The client's timeout for a CSV upload is now 5 minutes. The other change is to the heap. ZGC's soft
limit of 512 MB was below the live data, and an idle follower spent 14% of a core collecting its old
generation. `SoftHeapLimit` now keeps the limit at twice the live data, and that thread left the idle
profile (22% of a core in total before, 8% after). The first attempt never finished, so the gain in import
time from the heap change alone is not known. The profile of an import is flat: CSV parsing, string
encoding and id lookups.
