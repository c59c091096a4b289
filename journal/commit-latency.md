# Commit latency of the journal

The target is half of SOFAJRaft's p99 at 33 appends a second of 10 KiB, both with fsync. **It is
missed: the median ratio is 0.57, and a log that makes only the system calls has 0.49** (see "A fair comparison"). The
ratio was 0.73 at first.

## Measurement

`JournalBenchmark`: three processes, plaintext loopback, one disk, the same JVM options, from an
entry's scheduled time until the leader applies it. A 32-core AMD EPYC virtual machine ran nothing
else. Runs of 30 s alternated; the first pair had CPU wait on the host.

| | p50, ms | p99, ms | Maximum, ms | Cores |
|---|---|---|---|---|
| Rubicell | 1.44, 1.31, 1.29 | 3.64, 2.02, 2.13 | 6.3, 7.6, 4.8 | 0.19, 0.17, 0.16 |
| SOFAJRaft 1.4.1 | 2.01, 1.83, 1.74 | 4.52, 2.79, 2.90 | 85.6, 4.0, 6.0 | 0.46, 0.49, 0.47 |
| Rubicell at `56cc317`, in a later series | 1.16, 1.20, 1.13 | 1.94, 1.74, 1.73 | 4.0, 2.3, 3.0 | 0.16, 0.16, 0.16 |
| SOFAJRaft in that series | 1.65, 1.96, 2.02 | 2.56, 3.28, 3.24 | 5.5, 5.4, 15.7 | 0.39, 0.49, 0.48 |

The later pairs have ratios of 0.76, 0.53 and 0.53. Part of the gain is SOFAJRaft's variation: against its
earlier median the ratio would be 0.60.

One pair on the shared development machine gave p99s of 2.16 and 3.66 ms. The target was set from
5.0 ms for SOFAJRaft behind a TCP front end. Our 2.1 ms is less than half of that, but that would
compare a path with a client hop against one without.

## Roofline

A commit needs one round trip and a follower's fsync. A C program on the development machine had
three threads write 10 KiB and sync at the same instant after 10 ms of idleness, and took the second
to finish. Each cell is p50 / p99 in milliseconds of 300 samples; the variants were interleaved.

| Write method | Run 1 | Run 2 | Decision |
|---|---|---|---|
| Growing file | 1.27 / 2.27 | 1.32 / 2.16 | Metering |
| Pre-written file, opened for each call | 0.88 / 1.58 | 0.89 / 1.62 | Dispatch: gains 0.4 ms by itself |
| Pre-written, descriptor kept open | 0.84 / 1.71 | 0.86 / 1.56 | 0.03 ms in C; adopted later, because Java gains more |
| Pre-written, `O_DSYNC` | 0.83 / 1.29 | 0.85 / 2.18 | No: within the noise |
| Pre-written, `O_DIRECT` and `O_DSYNC` | 0.78 / 1.20 | 0.83 / 1.87 | No: 0.08 ms, for aligned frames |
| Pre-written in 4 KiB pieces | 0.81 / 1.66 | 0.85 / 1.63 | No |

Wrong guess: that pre-writing in large pieces would create large page-cache folios and make each
small write flush far more. The last row shows no such effect.

The earlier survey measured a 10 KiB loopback round trip from idle at 0.25 / 0.41 ms. With the disk,
the floor on that machine is about 1.1 ms at the median and 1.5 to 2.0 ms at p99. Half of SOFAJRaft's
p99 there is 1.83 ms, so the target lies at the floor. We measured 1.58 / 2.16 ms.

## Profile

A temporary build took a timestamp at each step of the first follower to answer, and switched between variants
every 200 ms, so that all met the same noise: about 330 commits each in 120 s. The host was heavily loaded, so
waking a thread cost several times what it does on an idle one, and only medians mean anything.

| Step | Before, us | Change | After, us | Kept |
|---|---:|---|---:|---|
| The benchmark's timer wakes its thread | 256 | | | |
| The leader's node thread wakes | 191 | | | |
| Hashing, until the push starts | 128 | Push before waking the own disk thread | 57 | Yes |
| Send, and the follower's node thread wakes | 338 | | | |
| Its disk thread starts | 304 | A follower syncs on its node thread | 101 | No |
| Write and sync | 1,740 to 2,158 | One `O_DSYNC` write to an open file; also with `O_DIRECT` | 1,650; 1,621 | No |
| Its node thread wakes | 170 | A follower syncs on its node thread | 35 | No |
| Answer, and the leader wakes | 379 | | | |
| Apply | 116 | Apply before announcing the commit to followers | 10 | Yes |

What lies above the disk is six wake-ups of idle cores, and almost no computation. Two belong to the benchmark's
submitting thread, and two to any round trip. Syncing on a follower's node thread removes the other two, about 7%
of the total, which might just reach the target. We rejected it: a follower that waits for its disk answers no
heartbeat, so slow disks would delay grants and elections too. The other write methods gain 2%, within the spread
of the unchanged one. Spinning would cost two cores for each replica, ten in all, which is the whole budget of the
servers.

## The open segment

A second profile used an idle machine. Six variants alternated every 470 ms, with about 1,600 commits each. Times are in
microseconds. The direct writes of its neighbours evict cached pages, which may penalize a buffered variant.

| Variant | p50 | p99 | Write and sync, p50 | Kept |
|---|---:|---:|---:|---|
| Open the file for each call | 1,396 | 2,654 | 713 | |
| Keep it open, with `O_DSYNC` | 1,178 | 1,833 | 536 | Yes, with `fdatasync`, which syncs a large batch once |
| And `O_DIRECT` | 1,142 | 1,812 | 485 | No: 3%, for aligned frames and uncached reads |
| Direct, and followers sync on their node thread | 1,049 | 1,745 | 490 | No: heartbeats would wait for the disk |
| Direct, and the leader delays its write to share a flush | 1,184 | 1,839 | 503 | No |
| Direct, and node threads poll for 1.5 ms after a write | 2,342 | 5,139 | 420 | No: the answer took 1.4 ms, probably behind a polling thread |

Wrong guess: that opening a file costs microseconds. After 30 ms of idleness, Java's two opens cost about 0.2 ms.

| Alternating runs of 40 to 50 s, p50 / p99 in ms | Rubicell | SOFAJRaft |
|---|---|---|
| The open segment | 1.07 / 1.80, 1.12 / 1.87, 1.25 / 2.24 | 1.67 / 3.14, 1.83 / 3.05, 1.89 / 3.03 |
| And a dispatch node's thread classes, on another machine | 1.11 / 1.94, 0.90 / 1.51, 1.09 / 1.67 | 1.75 / 2.99, 1.74 / 3.52, 1.88 / 3.42 |

The benchmark had left out the thread classes that every real node applies to itself. SOFAJRaft has none. The machines
differ by as much as the two rows do, so their gain is not established. A traced run directly afterwards had 1.20 / 2.12.

**The tail is the disk's.** Of that run's slowest 2%, a ninth waited for the previous commit and a ninth met a background
sync. In 23 of the other 34, the follower's sync was the most delayed step: it took 0.53 ms at p50 and 1.02 at p99. The
benchmark's timer adds 0.12 and 0.27 ms, and the other steps together 0.49 at the median. A C program that only does the three
writes, the followers' 0.2 ms later, takes 0.66 and 0.94 ms.

## A fair comparison

The last row above gave thread classes to one side only, and each p99 rested on 13 samples. Neither side has them now.
The benchmark also runs `RooflineLog`: blocking sockets, one write and one `fdatasync` for each replica, and no protocol.
Each row is a separate 8-core virtual machine that ran nothing else, with `--repeats 1 --seconds 80`, about 2,600 commits a log.

| Rubicell, p50 / p99 in ms | SOFAJRaft | Roofline | p99 of SOFAJRaft's: Rubicell | Roofline |
|---|---|---|---:|---:|
| 1.58 / 2.39 | 2.66 / 4.16 | 1.29 / 2.22 | 0.57 | 0.53 |
| 1.44 / 2.43 | 2.60 / 5.26 | 1.27 / 1.90 | 0.46 | 0.36 |
| 1.86 / 4.30 | 3.33 / 7.58 | 1.36 / 2.71 | 0.57 | 0.36 |
| 1.60 / 3.11 | 2.51 / 3.82 | 1.25 / 1.87 | 0.81 | 0.49 |
| 2.15 / 7.30 | 6.11 / 19.21 | 2.38 / 9.22 | 0.38 | 0.48 |
| 1.80 / 3.10 | 3.09 / 5.34 | 1.41 / 2.73 | 0.58 | 0.51 |

The target lies at the roofline. Rubicell is about 0.3 ms above it at the median, which matches the hand-overs between
node and disk threads in the profile above. Its maximum was 6 to 30 ms, and SOFAJRaft's 80 to 107.

An earlier series ran two such pairs on each of six other machines. On three, both sides had thread classes: all of SOFAJRaft's own
threads were critical, and its compilers lowered.

| Thread classes | Rubicell's p99, ms | SOFAJRaft's | Ratios |
|---|---|---|---|
| Neither | 2.28, 5.39; 10.00, 4.71; 2.22, 2.04 | 3.93, 4.11; 12.47, 5.86; 3.61, 3.72 | 0.58, 1.31; 0.80, 0.80; 0.61, 0.55 |
| Both | 6.60, 3.61; 28.84, 15.45; 3.55, 3.90 | 5.88, 4.46; 42.09, 55.80; 3.75, 4.99 | 1.12, 0.81; 0.69, 0.28; 0.95, 0.78 |

The median of all twelve pairs without classes is 0.58, and classes show no gain on an idle machine. A third round was stopped
before SOFAJRaft had finished; Rubicell's p99 in it was 2.2 to 11.5 ms.

Wrong guess: that more samples would give a stable p99. The host's load changes from minute to minute, and moved the
roofline's own p99 between 1.8 and 7.1 ms on one machine. The roofline has no group commit, so it is no strict bound for the
tail. In that series it twice began with a backlog from the warm-up, which the load generator now drops.

## Stalls from other roles on the same disk

`perf` recorded every block request beside a trace of the replicas' disk calls, with 1,000,000 or 2,000,000 batteries behind hubs
and periods of 10 s. A dispatch sync took 0.6 ms at p50 and about 4 at p99. A stall here is over 5 ms on three syncs at once.

| Cause | Stall, ms | Change |
|---|---|---|
| After each seal, the settlers synced 17 to 83 MB at once, mostly totals for each battery | 12 to 41 | Spools and results are synced every 256 KiB as they are written |
| Discards, on a file system mounted with `discard`: three settlers replace each other's copies in one archive directory, and replicas delete segments | 7 to 22 | None. Staggering the settlers' uploads was not tried. |
| Pre-written segments and snapshots | None found | |

Six processes that wrote and synced beside a small writer gave it a p99 of 9.1 ms with steps of 2 MiB, and 3.3 ms with 256 KiB,
at 1.8 and 1.1 GB/s. The idle I/O class did not help there (10.9 ms), or at 2,000,000 batteries (a longest stall of 28 ms, against 27).

At 1,000,000, one run of 45 s before the change had 16 stalls of up to 41 ms, and one after it had 5 of up to 13 ms. At
2,000,000 the gain is not measured: the host withheld CPU time in the only later run, single device requests took up to 53 ms, and there
were 47 stalls.

**The disk is the smaller part of that tail.** In two earlier runs at 2,000,000, only 12 and 10 of the slowest 50 commits met a
stall. They took 24 and 53 ms on average, of which the leader's node thread spent 15 and 43 ms in tasks, mostly splits.
