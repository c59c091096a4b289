# Which scheduling, warm-ups and JVM options pay

## Problem

Thread classes, yields, warm-ups, `SoftHeapLimit` and the JVM options were mostly chosen while simulators shared the servers' CPUs.
Some might gain nothing on hosts of their own. `stress` also takes 12 GB, against a target of 10.

## Turning mechanisms off

`stress --scale 0.08` ran on 8 CPUs of a shared Xeon machine. Api and dispatch nodes had three CPUs. One gateway, the metering nodes and
the settlers had three others, and the clients two. The leader was killed in the 16th burst, and its successor paused in the 19th.
The acknowledgement is from before the faults. Each row is one run, in ms, and none had a violation.

| Turned off | Seed | Worst commit of the first burst | Acknowledgement p50 / p99 | Worst commit: kill, pause | Delivery p99 |
|---|---|---|---|---|---|
| Nothing | 1 | 60 | 6.7 / 28 | 111, 89 | 373 |
| | 2 | 84 | 3.6 / 19 | 111, 86 | 235 |
| Thread classes, nice values, yields and the link warm-up | 1 | 98 | 5.1 / 23 | 104, 90 | 261 |
| | 2 | 63 | 5.8 / 28 | **161**, 100 | 405 |
| The dispatch and api warm-ups | 1 | **361** | 13 / 75 | **174, 135** | 317 |
| `SoftHeapLimit`, with its heap touching | 2 | **180** | 3.3 / 52 | 77, 70 | **551** |
| Trap limits, allocator options, compile thresholds, compiler and collector thread counts, and `-UsePerfData` | 1 | 91 | 6.9 / 23 | 84, 93 | 335 |

Short builds and tests shared the CPUs during the last row and the runs with seed 2, so only large differences count.

- **The two warm-ups stay.** Without them the failover misses its 135 ms. They were not separated.
- **`SoftHeapLimit` stays.** Without it the gateway took 0.71 cores instead of 0.29 to 0.35. Its heap touching costs the five replicas 600 MB.
- **The options of the last row showed no gain,** and are the first candidates for deletion. They stay for now, because one small run has
  neither the [slow page faults](failover-between-hosts.md#trace) nor the 32 CPUs for which they were chosen.

The full matrix, of eight variants with three runs each, gave no result. Four clusters ran side by side on a host that withheld five
cores, and every round exceeded a timeout of 125 s. That timeout was too close to the 100 to 120 s of one cluster alone.

## One priority for each process

The commit "Replace thread classes and yields by one priority for each process" deletes `node.scheduling` and the yield. It starts local
processes under `nice`, in the ratio of their units' `CPUWeight`. It also has two malloc arenas, and lower compile thresholds in gateways.
Simulators shared the CPUs. One run each, with seed 1 and no violation:

| | Thread classes | Process priorities |
|---|---|---|
| `stress --duration-s 30 --period-s 10` on 32 cores: acknowledgement p50 / p99 / maximum | 7.1 / 33 / 74 | 6.4 / 30 / 110 |
| Commit p99; delivery p99 | 13; 304 | 16; **439** |
| Server cores; those of gateways | 7.45; 5.24 | 7.47; 5.22 |
| Memory, MB | 12,418 | 11,885 |
| `reconnect-storm --scale 0.12` on 8 shared cores: drain, s | 13.9 | 16.1 |
| Acknowledgement p50 / p99; delivery p99 | 5.9 / 68; 270 | **16** / 88; 348 |

**It was reverted.** Each difference could be noise, but most point the same way, as does the failover of 161 ms above.
Wrong guess: that `CPUWeight` makes the classes redundant. It cannot rank a process's compiler and handshake threads below its node thread.

With two arenas as the only change, the storm drained in 20.0 s, with an acknowledgement of 12 / 128. So the arenas, or other load on the
machine, may explain the whole difference. Process priorities deserve a run without them.

## Memory and compilers

Nodes of one role had different options within `stress --scale 0.2`, with three gateways. Cells are resident MB in a run with glibc's default
arenas, and then in one with `MALLOC_ARENA_MAX=2`.

| Node | Variant | MB | Verdict |
|---|---|---|---|
| Gateway | Default | 405; 354 | Two arenas may slow a storm |
| | Compact headers, and so no class archive; `-Xmx1g` | 370; 333 | Too small a gain for a lower heap limit |
| | Thresholds scaled by 0.2, earlier uncommitting, less fragmentation | 403; 340 | C2 took 0.02 cores instead of 0.04, but the thresholds gained nothing at full scale |
| Dispatch follower | Default | 489; 472 | |
| | No class archive | 438; 423 | [Starts more slowly](start-up.md) |
| | A heap floor of 160 MB | 423; 415 | Twice the collector time |
| Metering | Default | 195; 254 | |
| | G1 | 210; 201 | Too small a gain to risk pauses |
| | Serial | 169; 170 | A full collection could outlast the election timeout |
| | Serial, with compressed pointers and so no class archive | 152; 142 | Likewise |
| | Serial and C1 only | 164; 163 | The node thread loses more than the compiler saves |
| Settler | Default | 296; 266 | |
| | Periodic collections and a shrinking heap | 255; 207 | Promising, but its effect on a full period's replay was not timed |

The benchmark adds up `VmRSS`, so it counts about 35 MB of shared libraries in each of 28 processes, or 0.9 GB too much. The measure is unchanged.
Wrong guess: that the class archives' 66 MB are shared too. The JVM relocates them, which makes most of their pages private.
`ArchiveRelocationMode=0` moved about 33 MB a process to shared pages, but all 66 MB stayed resident, and it gives up address randomization.

**10 GB and 4.4 cores are missed.** By estimate, all the rejected variants together would save 2 GB. Idle timers were not examined.
