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

## Where an import's time goes

Between hosts, 180,000 rows took 10 to 15 s. The guess was round trips: three for each of 90 parts. At 4 ms they
add up to only 1.1 s, and a new cluster on 8 cores of **one** machine took 9 to 11 s too. `perf` of all cores and the
entries' journal times show why.

| | 180,000 rows | 2,000,000 rows |
|---|---|---|
| Command, upload and parsing; staging; enrolment | 4.8; 2.4; 2.7 s | 12.6; 15.1; 15.9 s |
| C2 threads, mostly four that were busy from the start, during the api nodes' warm-up | 38 of 70 busy core-s | 75 core-s |
| Snapshots, which encoded every staged row again | | 29 core-s |
| ZGC, which traced and moved those rows on five replicas | | 74 core-s |

| Change | Before | After |
|---|---|---|
| Replicas keep staged parts encoded, and the HTTP/2 window is 1 MiB instead of 64 KiB: 2,000,000 rows | 44.3 s | 27.3 s; snapshots 2 core-s, ZGC about 17 |
| The same, 180,000 rows | 11.3, 9.2, 9.2 s | 7.2, 8.2, 9.2 s |
| Rejected: C1 only for the command; 180,000 rows; 2,000,000 | 8.2, 9.2 s; 27.3 s | 9.2, 8.2 s; 34.3 s |

Another 180,000 rows, 12 s later on the same cluster, took 3.5 and 3.6 s, of which the command's start is 0.9 s.

The window should save over 100 round trips for 180,000 rows. No delayed link was available, so that is not measured.
Pipelining the parts would save one of the three round trips, 0.4 s at 4 ms, and would put two steps in one turn of the
leader's thread. It was not built. A warm step takes 7 to 9 ms, so 2,000 sequential steps set a floor of 16 s for
2,000,000 rows.

### Instructions during an import

A step occupies the leader's thread for milliseconds. The leader now postpones steps while its last instruction is under
8 ms old, for at most 100 ms each. In `stress --scale 0.2` behind hubs at 6,000 instructions a minute on 8 cores, with
720,000 rows imported in the middle, one run each at the same time:

| | Import, s | Acknowledgements in each 1.2 s of it: medians; maxima, ms | Whole run p99, ms |
|---|---|---|---|
| Before | 10.8 | 10 to 20; 27 to 63 | 39 |
| After | 11.6 | 6 to 15; 18 to 40 | 29 |

Outside the import the medians were 4 to 10 ms and the maxima 11 to 42, so an import still costs about 3 ms. Followers
and gateways also apply each enrolment, on the same cores.

A first attempt imported new regions, and `bench` reported two fleet-wide instructions as `P1_WRONG_SPLIT`. Their
setpoints summed exactly; the checker knows only the workload's regions. The runs above use those regions.
