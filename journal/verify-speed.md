# The speed and size of a full period

## Result

A period of 324 million readings should verify in 2 s on 8 cores and 1 GiB, in a quarter of the time that DuckDB
needs to sum it and look for duplicates, and take no more bytes than Parquet with zstd. A new process without any cache
takes 1.53 to 1.66 s in about 500 MB. **That is 0.21 to 0.25 of DuckDB's time on readings in journal order, so the target
is met, narrowly.** It is missed against files that were sorted beforehand, whose sort is not timed.

`VerifyBenchmark` at `d3e19a3`: all of its runs, in two sets of three, alternating on the same 8 cores.

| | Wall, s | Core-s | `verify` / this |
|---|---|---|---|
| `verify` | 1.64, 1.59, 1.62; 1.53, 1.66, 1.65 | 8.9 to 9.8 | |
| DuckDB, journal order, Parquet V1 | 7.28, 6.55, 6.52; 6.67, 7.43, 6.95 | 52 to 59 | 0.223 to 0.248 |
| The same, V2 | 7.24, 6.55, 6.69; 6.79, 7.02, 7.76 | 52 to 61 | 0.213 to 0.243 |
| Sorted by second, V2 | 5.29, 4.53, 4.83; 4.98, 5.53, 5.48 | 36 to 44 | 0.30 to 0.35 |
| Sorted by battery, V2 | 1.32, 1.30, 1.30; 1.41, 1.50, 1.38 | 10 to 11 | 1.1 to 1.25 |

The host was about a fifth slower than in the third round, whose code now took 1.92 to 2.16 s instead of 1.64 to 1.79.
The present code takes 0.81 of that code's time. Applied to the third round's ratio, that gives 0.24 to 0.26, so a
faster host may miss the target by a few percent. The [fourth round](#fourth-round-serial-phases-and-class-loading)
has the present profile and roofline.

A live full period then took 2.50, 2.22 and 2.31 s (12 to 13 core-s) on another 8-core host, where an earlier one had taken 1.65 s on
yet another. Those hosts differ by up to a factor of two, and no older build ran on that one. On a live bundle of 21.6 million readings,
this code was faster than the third round's in six of six alternating pairs, so the host is the likely cause. On 32 cores the synthetic
period takes 1.28 to 1.40 s, against 1.63 to 2.66.

## Input

The input is `replay-day --periods 1`: 550 MB of readings (634 MB before the last format change), 250 MB of setpoints in 60,000 instructions, and a 14 MB
statement. All figures come from a shared 32-core AMD EPYC virtual machine at a load of 20 to 35, where CPU
time varied by up to a quarter between equal runs. Wall times are worse still.

## Design

This held until the third round. Threads sum contiguous chunks of entries into private totals, which are merged in order. If a chunk repeats a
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

## First round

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

## Second round: the critical path

CPU totals had hidden the real fault. `perf` samples counted for each 100 ms showed that the 8 cores were busy for
only a third of the run. Even with an AOT cache, the first 1.1 s went to picocli, the signature check of Bouncy
Castle's signed jar, and parsing 14 MB of JSON for three members. Another 0.4 s between the two parallel phases and
0.6 s after them had one busy application thread.

All runs below had 8 pinned cores of a machine whose other cores were saturated. The unchanged version took 3.1 to
5.8 s depending on that load, so only figures within one row can be compared.

| Change | Before, s | After, s |
|---|---|---|
| An AOT cache with method profiles, on the old code | 5.7 | 2.6 |
| Without a cache, together: no picocli for the plain command line; signatures, Merkle tree, registry sort and instructed energy beside the replay; entries applied while later ones are decoded; regions encoded in parallel; the new loops; the last row | 3.5, 3.1, 3.2 | 2.7, 2.7, 2.5 |
| The AOT cache on top of that | 2.7, 2.7, 2.5 | 2.0, 1.7, 1.7 |
| `-XX:+AlwaysTenure` with small survivor spaces, since nearly all that survives once lives to the end | 2.18, 2.07, 2.14, 2.27 | 1.92, 1.94, 2.24, 2.04 |

A bundle without readings went from 0.85 s to 0.75, and 0.39 with the cache. A cluster's 100 s period of 180,000
batteries behind hubs (12.8 million readings) takes 1.0 s. The 127 bundles of a reconnect storm at 45,000 batteries,
82 of them corrections, take 9.9 s together; the largest application cost there is one CSV for each revision.

### The cache

| Cache, on an intermediate version | Wall, s |
|---|---|
| None | 4.2, 4.1 |
| A dynamic class archive | 3.6, 3.6 |
| AOT, trained on 20 small bundles | 3.4, 3.8 |
| AOT, trained on a full period | 3.1, 2.8 |

Training needs a large input, and a cache fits only one JDK, so a reproducible archive cannot hold one. The launcher
of this round recorded the first large verification instead. That run took 6.6 s.

A trap: an AOT cache checks its classes' verification constraints before `main`. One `catch` of a Bouncy Castle
exception therefore opened and checked that signed jar for 0.4 s while nothing else ran. picocli's classes are not
cached at all.

### The loops

Eight threads at once, warm, in ns a reading:

| Loop | Time |
|---|---|
| Region check, duplicate mask and total, fused | 4.9 to 6.4 |
| Duplicate mask and total, fused | 2.5 |
| The same three as separate loops | 0.6 + 0.95 + 1.1 |
| The total alone, with its array cut to fit the L1 cache | 1.05 |

Fusing was the wrong guess, and so was cache pressure: the loops are bound by instructions. The sums for each second
are one masked pass for each second of the run, at 0.2 ns; three sums in registers with a branch took 1.9. Bounding
the run's seconds with two OR reductions takes 0.3 ns, against 0.75 for a bit mask of seconds and about 1.1 for each
`Math.min` or `Math.max` pass. Decoding the unary part through a table of bytes took the same 2.6 ns as counting
trailing zeros.

### No gain

| Tried | Result |
|---|---|
| C2 only for the loops, by a directives file | C2's time fell from 2.5 to 0.65 core-s; C1 and its slower code took that back |
| Thresholds for C2 raised 10 to 25 times | 6.3 and 6.8 s against 4.2, without a cache |
| Nine compiler threads; transparent huge pages; a 600 MB young generation; the serial collector; no archive relocation; less unrolling | None, or slower |
| Two or three chunks for each thread | Means of five: 2.00 and 1.91 s against 1.90 |
| Work stealing over 2 MB chunks | Means of six: 2.02 s against 2.03. Removed. |
| An unsigned copy of Bouncy Castle | 1.98 s against 2.02 |

Mapped files were not tried: copying from the page cache is 0.1 core-s.

## Against DuckDB

`VerifyBenchmark` alternates the two on the same 8 cores. DuckDB 2.0.0 runs warm, hashes nothing, and finds
duplicates with a bitmap for each battery. Writing and sorting its files is not timed. `verify` is a new process with
its cache, and peaks at 580 MB. [reading-format.md](reading-format.md) covers the sizes.

| | Bytes a reading | Wall, s | CPU, s | `verify` / this: wall; CPU |
|---|---|---|---|---|
| `verify` | 1.70 | 1.98, 2.04, 1.96, 1.82 | 10.5 to 11.0 | |
| Parquet in journal order (V1) | 4.72 | 6.32, 6.61, 6.31, 5.89 | 46 to 52 | 0.31; 0.22 |
| Sorted by second (V2) | 1.82 | 4.46, 4.71, 4.10, 4.88 | 32 to 38 | 0.43; 0.30 |
| Sorted by battery (V1) | 2.31 | 1.27, 1.35, 1.26, 1.35 | 9.5 to 10.4 | 1.5; 1.1 |

## Profile of the second round

With the cache, 1.9 s and 11.1 core-s:

| Part | Core-s |
|---|---:|
| SHA-256 of 0.8 GB, and reading it | 0.8 |
| Decoding the readings, and decoding and summing the setpoints | 2.6 |
| Deduplicating and summing the readings (4.4 ns each) | 1.4 |
| JIT compilers | 2.8 |
| Interpreter and class loading | 1.3 |
| Garbage collector and kernel | 1.0 |
| Registry, 60,000 instructions, statement and CSV | 1.2 |

A quarter of DuckDB's time in journal order is 1.57 s. The present work needs 1.35 s on 8 cores that never idle; they
idle during the JVM's first 0.2 s, for 0.1 s between the phases, and for 0.3 s at the end. Even the first three rows
alone are 0.6 s, so a quarter of the time on readings sorted by battery (0.33 s) is out of reach for scalar decoding.
The next steps would be a native executable, which removes 4 core-s and the start, and SIMD unpacking, for which Java
has only an incubator module. Neither was tried.

## Third round: no cache

An auditor's first run took 7 to 8 s to train the cache, and a read-only installation never had one. The aim was a cold
JVM that is as fast as the cached one. Runs had 8 pinned cores of a busy machine, with builds at idle priority on the same
cores, so only figures within one row can be compared. Rows with two lists alternated, except the first.

`perf` samples by thread and 100 ms showed the cold run, 3.0 s and 15 core-s, as: 0.85 s of one thread that loads Jackson and
then the codec generator, 0.25 s of headers, 0.6 s of instructions, 0.2 s of one thread, 0.75 s of readings and 0.35 s
of statement. C2 took 3.1 core-s, mostly for code that had finished before its compilation did.

| Change | Before, s | After, s | Core-s |
|---|---|---|---|
| Together: Jackson, codecs and SHA-256 start on their own threads; period and seal are matched without Jackson; no `invokedynamic` for concatenation or `Digest.equals`; setpoints are summed while packed | 3.17, 3.30, 3.11 | 2.20, 2.42, 2.27 | 14.1 to 12.4 |
| Together: the CSV is written as bytes; a run's end is found by binary search; one hasher for each thread; early on-stack replacement | Not alternated | 2.03, 1.86, 1.99, 2.08 | 11.9 |
| Eight unary values from one load; no separate band check; the last second's sum by subtraction | 2.19, 1.88, 2.04, 1.80 | 2.07, 2.01, 2.03, 1.94 | No change |
| `-XX:+OptimizeFill` | 2.07, 2.01, 2.03, 1.94 | 1.94, 2.08, 1.87, 1.80 | 11.6 to 11.1 |
| C2 only for the loops, **and** lower thresholds | 1.94, 2.08, 1.87, 1.80 | 1.81, 1.73, 1.70, 1.59 | 11.1 to 9.0 |
| Lower thresholds for C1 too | 1.81, 1.73, 1.70, 1.59 | 1.93, 1.59, 1.70, 1.53 | 9.0 to 8.7 |
| Work stealing, and preloading without lambdas | 1.75, 1.72, 1.55, 1.61, 1.91 | 1.90, 1.61, 1.57, 1.60, 1.91 | 8.4 to 8.8 |
| A young generation of 128 MB | 1.90, 1.61, 1.57, 1.60, 1.91 | 1.70, 1.60, 1.51, 1.55, 1.62 | 8.8 to 8.5 |
| **The old version with its cache, against all of this without one** | 7.06 (first), 1.83, 1.72, 1.78 | 1.91, 1.82, 1.68, 1.66 | 10.3 to 9.4 |
| The same with batches of 130 ms, which give groups a third as large | 2.33, 2.07, 1.90 | 1.77, 1.65, 1.92 | 11.2 to 9.8 |

The last input stands in for a live bundle, on which the old version took 2.1 to 2.2 s; none was at hand. The last two
rows also hash only the carried inputs that outlive the seal, beside the readings. That was not timed alone.

The directives had failed in the second round, and alone they failed again (2.27, 2.53, 2.36 s). A method that is
excluded from C2 stays in profiling code until it reaches C2's threshold, and eight threads contend for its counters.

Workers now take 1 MB chunks in any order. A duplicate or an invalid entry, which no metering leader journals, sends
the whole range to one thread. Work stealing made all workers end within 10 ms of each other, where they had been
0.1 to 0.35 s apart, but gained no measurable time, as in the second round. It stays because small corrections need no
private totals any more.

| No gain | Result |
|---|---|
| An AOT cache on top, in four comparisons | 0 to 0.2 s. Training at build time would delay the demo, and training in the background leaves a process behind. Removed. |
| No speculation (`PerMethodTrapLimit=0`); transparent huge pages; nine compiler threads | About 0.2 s slower each |
| A 600 MB young generation; 256-bit vectors; less unrolling; compact headers; four collector threads; C2 for the codecs too | Within the noise |
| Warming up the decoder on one thread | Removed 0.4 core-s of interpreter from one profile, and no wall time |
| Decoding the registry before its ruleset waits for Jackson, and building the fleet ahead | 1.69, 1.76, 1.64, 1.69, 1.88 against 1.68, 1.59, 1.56, 1.76, 1.82 |
| Reusing the histogram of a region's setpoint codes | Not built. Synthetic codes always repeat, but in a live range 0.1% did. |

### Roofline

`VerifyBenchmark`, alternating: `verify` 1.79, 1.72, 1.64 s; DuckDB in journal order 6.43, 6.20, 5.50 s (V1) and 5.68,
5.78, 5.38 s (V2). A quarter of the latter is 1.4 s. One profile, 1.73 s and 9.3 core-s:

| Phase | Wall, s | Cores busy |
|---|---:|---:|
| Launcher, JVM, classes, seal and headers | 0.47 | 4.2 |
| 60,000 instructions with their setpoints | 0.29 | 7.3 |
| The end of the registry, and the schedules | 0.24 | 1.7 |
| Readings | 0.53 | 7.7 |
| Merge, CSV, statement and comparison | 0.20 | 3.8 |

| Part | Core-s |
|---|---:|
| SHA-256 at 1.1 GB/s | 0.7 |
| Decoding readings (4.6 ns each); summing them (3.1 ns); setpoints | 1.5; 1.0; 0.4 |
| Other compiled code | 1.3 |
| Interpreter, class loading and both compilers | 3.3 |
| Garbage collector and kernel | 1.2 |

Hashing and the loops alone are 0.45 s on 8 cores. Warm-up is a third of the CPU time and most of the three serial
phases, so 1.4 s needs 83% of the cores busy from the first millisecond, against 67% now. The remaining local changes
(no copy of setpoint columns, statement lines as bytes, one update for mask and total) were estimated at 0.2 to 0.4
core-s each and not built. A native executable would remove the warm-up. It was not tried, because the reproducible
release would then need a second toolchain and one build for each platform.

## Fourth round: serial phases and class loading

Equal runs differed by up to 20% with the host's load, so versions alternated, and a change below about 3% cannot be
seen. Each row adds one change. The figures are medians, and only those within a row can be compared.

| Change | Runs each | Before, s | After, s |
|---|---:|---|---|
| The main thread loads neither picocli nor fastutil, and reads only the ends of the statement until the comparison | 5 | 1.91 | 1.88 |
| Chunks of all shards are interleaved, so workers' duplicate masks hardly overlap (25 MB less) | 5 | 1.88 | 1.84 |
| Statement lines are written as bytes, and region sums allocate nothing (17 MB less) | 5 | 1.84 | 1.83 |
| A journaled ruleset is parsed and checked without Jackson | 6 | 2.15 | 2.09 |
| One pass builds schedules and attribution windows, beside the fleet | 6 | 2.09 | 1.92 |
| The launcher starts no `sed`; the calendar, a codec and the line writer are preloaded | 6 | 1.99 | 1.80 |
| Statement and attestation use no data binding (3,020 classes at first, now 2,382) | 8 | 1.82 | 1.80 |
| A total's update is one addition to memory; the unary decoder's fast path is a loop of its own | 9 | 1.66 | 1.62 |
| Setpoint codes index a table of the block's width, without a bounds check | 9 | 1.62 | 1.60 |
| C1 code does not profile call sites, for whose counters eight threads contend | 9 | 1.69 | 1.53 |
| The last row again, on batches of 130 ms | 5 | 1.79 | 1.72 |

The medians overstate some rows, since together they would give 0.68. The first row brought the instructions forward by
0.2 s and gained almost nothing: their workers then starved the thread that loaded Jackson, for which the registry's
ruleset waited. The guess that data binding alone cost 60 ms was also wrong for a full period.

All changes together, alternating:

| Input | Third round, s | Now, s |
|---|---|---|
| The full period | 2.09, 1.92, 1.94, 2.16, 2.11, 2.02 | 1.71, 1.70, 1.61, 1.62, 1.68, 1.60 |
| Another seed, with batches of 130 ms | 2.19, 2.12, 2.14, 2.13, 1.95 | 1.69, 1.80, 1.77, 1.70, 1.72 |
| The full period on 2 cores | 4.66, 4.96, 5.46 | 3.88, 4.52, 4.75 |
| With the threads of 32 cores, on 8 (583 MB) | 2.37, 2.24, 2.29, 2.22 | 1.81, 1.83, 1.90, 1.67 |
| Four live bundles of 30 s, 180,000 batteries behind hubs | 1.36, 1.58, 1.47, 1.46, 1.36 | 1.39, 1.40, 1.41, 1.32, 1.51 |
| A correction among the golden vectors | 0.56, 0.55, 0.58, 0.52, 0.55 | 0.45, 0.44, 0.50, 0.47, 0.51 |
| `explain` of a battery in the full period | 2.31, 2.52, 2.35 | 2.10, 2.16, 2.15 |
| 60,000 Ed25519 checks under the launcher's options, as for receipts | 1.57, 1.38, 1.47 | 1.29, 1.35, 1.39 |

Both versions printed the same for 8,000 golden bundles with one or two files altered, truncated, extended or deleted.

### No gain

None of these is in the code.

| Tried | Result |
|---|---|
| An AOT cache or a dynamic class archive, trained on a golden vector in 6 or 2 s | 1.85 and 1.77 s against 1.82. Before this round, a cache had gained 0.2 s. |
| Reading the dispatch headers in four parallel parts | 1.82 s against 1.80, with more CPU time |
| Decoding one chunk of readings ahead, to compile the decoder; the summing loops too | 1.63 and 1.66 s against 1.60 |
| Merging workers' totals pairwise in parallel, and copying the lines' fields ahead | 1.69 s against 1.66 |
| One pass for both bounds of a run's seconds; the mask loop as its own method | 1.64 s against 1.62; 1.68 against 1.70 |
| Six workers or 32 pending chunks for instructions; a young generation of 40, 64 or 200 MB; no branch profiles; six compiler threads | Within the noise |
| Transparent huge pages; no feedback from the compilers' queue length | 2.18 and 2.25 s against 1.98 |

Warm loops on one thread, in ns a value:

| Loop | Before | Now | Rejected |
|---|---|---|---|
| Total | 1.37 | 0.98 | 0.72 without the count, which a serial pass over the masks would then have to supply |
| Duplicate mask | 1.0 | 1.0 | 0.65 without the check, for the same reason |
| Both | | | 2.9 fused; 1.27 in one word, which needs twice the memory or a flush every few seconds |
| Unary part | 1.28 | 1.01 | 0.95 with 16 values a load; 1.35 to 2.1 with byte tables or a list of bit positions |
| Setpoints | 1.0 | 0.54 | 0.34 with a table of pairs, which is small enough only for codes of 4 bits |

Two guesses about the first two loops were wrong. Loading eight indexes ahead of the stores gained nothing, and neither
did arrays that fit the L1 cache.

### Roofline

One profile, 1.49 s and 9.3 core-s:

| Phase | Wall, s | Cores busy |
|---|---:|---:|
| Launcher, JVM, classes, seal and headers | 0.35 | 4.3 |
| Instructions, registry and signatures | 0.33 | 7.3 |
| Schedules | 0.12 | 5.0 |
| Readings | 0.54 | 7.7 |
| Merge, CSV, statement and comparison | 0.15 | 3.4 |

| Part | Core-s |
|---|---:|
| SHA-256 and other runtime stubs | 0.8 |
| The loops that decode and sum readings and setpoints | 3.1 |
| Interpreter | 1.1 |
| Both compilers | 1.2 |
| Garbage collector, with its page faults | 0.7 |
| Class loading, kernel, and other compiled code | 2.4 |

The first two rows need 0.49 s on 8 cores, and all of them 1.16 s. Of the 0.33 s above that, half is the start. Summing
readings before the schedules exist could recover 0.05 s between the parallel phases. It was not built: a reading's class
needs its schedule, so a chunk with an invalid reference would be read twice. Hashing readings during the start was not
built either, because the hashed bytes would have to stay in memory. Setpoint columns are still copied (0.1 core-s), and
checking Bouncy Castle's signed jar remains part of a 0.3 core-s task. A native executable was not measured.

## The other tools

| Tool and input | Before | After | Change |
|---|---|---|---|
| `explain` of a full period on 8 cores: regions; a battery; an instruction (one run each) | 3.2; 5.1; 5.7 s | 2.0; 2.6; 2.3 s | The above, and a parallel second pass |
| The console's child process, a battery of a full period: first request; later ones | About 9 s each, in an earlier measurement | 5.8 s; 1.1 s | The process keeps its replay |
| The same for a 5 s period of 180,000 batteries | A new process each | 1.6 s; 23 and 83 ms | |
| Python, 12.8 million readings | 29.5, 30.5, 33.6 s | 27.0, 27.4, 30.2 s | One attribution lookup for each run; fewer collections |
| Python, no readings | | 0.35 s | |
| Downloading a full period's 885 MB of payloads with `export`'s client: new api node; warm one | 12.7 and 9.4 s; 6.5 s | | None |
| `export` of one small bundle; of about 20 with 87 MB | 1.3 s; 5.5 and 4.0 s | | None |

After the third round, old and new in the same job on 8 cores:

| Tool and input | Before | After | Change |
|---|---|---|---|
| `explain` of a full period: regions | 2.07, 2.08, 1.98 s, cached | 1.75, 1.83, 1.61 s | |
| The same for a battery | 2.39, 2.58, 2.28 s | 2.15, 1.97, 2.08 s | The second pass reads one shard |
| The console's child process, a battery of a full period: first; later | 5.1; 1.0, 0.88 s | 2.7; 0.29, 0.29 s | That, and half of the CPUs instead of two |
| Python, 10.8 million readings, side by side | 27.5, 23.2 s in 151 MB | 20.7, 22.2 s in 118 MB | Arrays instead of an object for each battery |
| `export` of 802 MB: new api node; later | 7.0; 5.2, 5.2 s | 6.7; 4.7, 4.7 s | The api node requests two chunks ahead |
| `rubicell --version` | 1.19 s, 2.3 core-s | 1.07 s, 1.4 core-s | C1 only for short commands |

In Chromium, during `stress` behind hubs with 10 s periods (`console_benchmark.py` with shorter windows), a region's
batteries took 188, 148 and 134 ms, against 300 to 600 in an earlier measurement: the page no longer splits other
regions' lines. A battery's readings took 1,618 ms at first, then 392 and 266 ms for other statements, against 1.6 to
2.0 s each. The child process and the files that two bundles share now outlive a statement.

- **Export** was guessed to be bound by its sequential chunks. In fact the client is: the JDK's one selector thread is busy
  for 2.6 s, against 0.9 s for the api node's HTTP thread. More connections would move that limit to the thread that also
  serves instructions, and 170 MB/s is above a gigabit link, so export stays at one.
- **A short command** reaches its first connection after 0.65 s. A class-load log gives 0.27 s to picocli, whose old
  class files no archive holds, and 0.2 s to logging and TLS.
- **Python** was expected to gain a factor of two. Its profile is flat: 31% counts, 42% decodes, and nearly all of both is
  the interpreter's cost for each reading. A full period would still take about ten minutes.
