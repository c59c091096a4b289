# One journal, or one for dispatch and several for readings

## The problem

Settlement needs one reproducible order over instructions and readings, which suggests one log. But
instructions are 33 appends a second that must commit in milliseconds, while readings come at
180,000 a second, and 60 million at once after an outage.

## Options

The figures are from the survey that preceded this design: p99 of 10 KiB appends in milliseconds,
three replicas on one machine and disk. We did not build a shared log ourselves.

| One shared log | Alone | Beside a backlog, two runs |
|---|---:|---:|
| SOFAJRaft | 5.0 | 210, 138 |
| etcd | 5.2 | 267, 313 |
| Aeron Cluster | 5.6 | 29, 26 |
| Ratis | 6.6 | 53, 53 |
| Kafka | 23.5 | 73, 62 |

1. **One log.** Even the best figure exceeds the whole acknowledgement budget of 25 ms, and one
   leader would have to deduplicate every reading.
2. **One log with priorities.** An entry cannot commit before its predecessors, so priority helps only
   before the append. A short queue of readings would limit the backlog's drain rate instead.
3. **Separate journals, joined by seals.** Chosen. A seal in the dispatch journal names a committed
   index and hash in every journal. That is all the order that settlement needs: a reading is before
   a cut or after it.

## What it costs

- A seal needs a cut from each shard, and a rule for a silent shard.
- There are more processes: 5 plus 3 per shard.
- Journals on one machine still share its disk. Snapshots and spare segments are therefore synced in
  chunks of at most 1 MiB: in the survey, a neighbour that synced 100 MB at once raised the worst
  fsync from 1.5-9 ms to 28-35 ms.

## What it allows

One implementation runs with two sets of options. Dispatch has a 60 ms election timeout and
pre-written segments. Metering has 480 ms and writes each byte once, because a reading's
acknowledgement may take 2 s and its limit is bandwidth.
