# The speed and size of a full period

## Problem

A period of 324 million readings should verify in 2 s on 8 cores and 1 GiB, in a quarter of the time that DuckDB
needs to sum it and look for duplicates, and take no more bytes than Parquet with zstd. **The time targets are
missed**, and the size target is missed against one of six Parquet layouts.

The input is `replay-day --periods 1`: 634 MB of readings, 250 MB of setpoints in 60,000 instructions, and a 14 MB
statement. All figures come from a shared 32-core AMD EPYC virtual machine at a load of 20 to 35, where CPU
time varied by up to a quarter between equal runs. Wall times are worse still.

## Design

Threads sum contiguous chunks of entries into private totals, which are merged in order. If a chunk repeats a
reading of an earlier one, it is replayed on the merged totals, so the first value counts whatever the thread
count. A metering leader never journals a duplicate, so that path costs nothing in practice. A shared bitmap with
atomic updates was not built: it cannot tell which duplicate came first.

## Profile of the first version

About 20 core-seconds, by `perf`:

| Part | Share |
|---|---:|
| JIT compiler threads | 33% |
| Deduplication, attribution and sums | 17% |
| Unpacking readings | 10% |
| Summing setpoints | 8% |
| Interpreter | 5% |
| Runtime stubs, which include SHA-256 | 4% |

The guess had been that hashing would dominate. The largest cost is a cold JVM: a bundle with no readings at all
takes 1.7 s and 4.6 core-seconds. A warm settler does the full period in 2.0 s, and a cold one in 3.4 s.

## Changes

Warm loops on one thread, in ns, best of seven passes in each of two runs. Each row adds one change.

| Change | Sum, a reading | Read, hash and decode, a reading | A setpoint |
|---|---|---|---|
| First version: one bitmap of batteries for each second | 6.4, 6.5 | 7.3, 6.7 | 2.1, 1.7 |
| One 32-second mask for each battery | 6.7, 7.2 | 6.7, 8.0 | 2.0, 1.9 |
| Shard and region looked up once for a run of batteries | 6.3, 5.6 | 8.2, 6.7 | 2.6, 1.9 |
| Two loops without calls or allocation | 5.0, 4.8 | 6.5, 6.3 | 1.9, 1.8 |
| Four packed values from one load | 6.3, 5.2 | 7.2, 6.0 | 1.9, 1.5 |

The masks were expected to remove a store-to-load dependency, and gained nothing. They stay because the packed
column codec can save them, which removed an encoding. The last row is within the noise.

Whole processes with 8 threads, alternating, three runs each:

| Version | Wall, s | CPU, s |
|---|---|---|
| First (`625fbc6`) | 5.0, 4.2, 5.6 | 20.9, 19.0, 21.1 |
| The changes above, with registry, carried state and CSV overlapped (`6cbbf69`) | 4.0, 3.9, 4.3 | 19.5, 17.7, 16.8 |
| The same with `-XX:FreqInlineSize=80 -XX:InlineSmallCode=800` | 3.5, 4.0, 4.1 | 14.2, 14.8, 14.0 |

`-Xmn256m` took the resident size from 1,020 to 510 MB at the same CPU time, in one run. One run each showed no
gain from turning tiered compilation off, higher C2 thresholds, native reflection accessors or transparent huge
pages.

## Against DuckDB and Parquet

DuckDB 2.0.0 runs warm, on 4 threads, once for each file, and finds duplicates with a bitmap for each battery.
Writing and sorting the files is not timed.

| Layout | Bytes a reading (Parquet V1, V2) | CPU, s (V1, V2) |
|---|---|---|
| Parquet in journal order | 4.72, 2.71 | 53.7, 52.1 |
| Parquet sorted by second | 4.47, 1.82 | 41.6, 36.2 |
| Parquet sorted by battery | 2.31, 2.31 | 9.5, 10.3 |
| Metering entries with headers, and `verify` | 1.96 | 14.2 |

So `verify` takes 0.27 of DuckDB's CPU time on readings in the same order, and 1.5 times that on readings sorted
by battery beforehand. On one 10 s period of a real cluster with 18,000 batteries, the entries took 2.27 bytes a
reading and the smallest Parquet file 2.39.

## What remains

Warm, the loops need 324 million x 11.5 ns = 3.7 core-seconds and the setpoints about 1, which would be 0.6 s on 8
cores. The other 9 core-seconds are compilation, cold code, and decoding and encoding by reflection. Not tried: the
JDK's ahead-of-time cache, a streaming statement writer, and the Vector API, which is still an incubator module.
Batches of a whole second would make entries 24% smaller ([reading-format.md](reading-format.md)) and so smaller
than every layout above, at the cost of slower acknowledgements.
