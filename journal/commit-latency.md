# Commit latency of the journal

The target is half of SOFAJRaft's p99 at 33 appends a second of 10 KiB, both with fsync. **It is
missed: the ratio of the median p99s is 0.73.**

## Measurement

`JournalBenchmark`: three processes, plaintext loopback, one disk, the same JVM options, from an
entry's scheduled time until the leader applies it. A 32-core AMD EPYC virtual machine ran nothing
else. Runs of 30 s alternated; the first pair had CPU wait on the host.

| | p50, ms | p99, ms | Maximum, ms | Cores |
|---|---|---|---|---|
| Rubicell | 1.44, 1.31, 1.29 | 3.64, 2.02, 2.13 | 6.3, 7.6, 4.8 | 0.19, 0.17, 0.16 |
| SOFAJRaft 1.4.1 | 2.01, 1.83, 1.74 | 4.52, 2.79, 2.90 | 85.6, 4.0, 6.0 | 0.46, 0.49, 0.47 |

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
| Pre-written, descriptor kept open | 0.84 / 1.71 | 0.86 / 1.56 | No: 0.03 ms, for a cache shared by three threads |
| Pre-written, `O_DSYNC` | 0.83 / 1.29 | 0.85 / 2.18 | No: within the noise |
| Pre-written, `O_DIRECT` and `O_DSYNC` | 0.78 / 1.20 | 0.83 / 1.87 | No: 0.08 ms, for aligned frames |
| Pre-written in 4 KiB pieces | 0.81 / 1.66 | 0.85 / 1.63 | No |

Wrong guess: that pre-writing in large pieces would create large page-cache folios and make each
small write flush far more. The last row shows no such effect.

The earlier survey measured a 10 KiB loopback round trip from idle at 0.25 / 0.41 ms. With the disk,
the floor on that machine is about 1.1 ms at the median and 1.5 to 2.0 ms at p99. Half of SOFAJRaft's
p99 there is 1.83 ms, so the target lies at the floor. We measured 1.58 / 2.16 ms.

We attribute the remaining 0.5 ms to waking idle threads: submitter to node thread, node thread to
disk thread, and back. That is an inference; we did not profile it. Two ways to remove it were not
built. Syncing on the node thread would let a slow disk stop heartbeats and grants. Spinning would
cost two cores for each replica, ten in all, which is the whole budget of the servers.
