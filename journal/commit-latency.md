# Commit latency of the journal

The target is half of SOFAJRaft's p99 at 33 appends a second of 10 KiB, both with fsync. **It is
missed: the ratio of the median p99s is 0.54**, and was 0.73 before the changes under "Profile".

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
| Pre-written, descriptor kept open | 0.84 / 1.71 | 0.86 / 1.56 | No: 0.03 ms, for a cache shared by three threads |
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
