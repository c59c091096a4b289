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

## Collectors and inlining

With 2,000,000 connections, gateways spent 7 to 13 cores in C2 minutes after their start, and ZGC took 0.11 to 0.15 of each core in a storm. Nodes of one role got
different options within one run of `stress --scale 0.4`, so that they shared the load and the machine's noise. Each gateway had 12,000 connections. Differences
of the node thread under 5% are noise.

| Gateway | Node thread, ms a second | Collector, CPU-s in 130 s | C2, CPU-s | Resident MB |
|---|---|---|---|---|
| ZGC, as before | 281 | 9.9 | 13.7 | 461 |
| G1, huge pages, compressed pointers and compact headers | 255 | 1.3 | 12.9 | 614 |
| The same with the default trap limits | 256 | 1.3 | 17.5 | 661 |
| The same as the second, with huge pages for `malloc` and two arenas | 267 | 1.5 | 12.7 | 621 |
| The same as the second, with less inlining, fewer loop passes and no escape analysis | 264 | 1.3 | 6.4 | 574 |
| Serial, otherwise as the second | 279 | 0.7 | 13.8 | 394 |

- **Gateways run G1.** A steady gateway pauses for 5 to 10 ms every 10 s, and one in a storm for about 25 ms every 600 handshakes. Serial would need a full collection of
  hundreds of milliseconds sooner or later. These hosts give no huge pages to ZGC's shared memory.
- **Replicas and api nodes stay on ZGC.** A metering replica under G1 paused for 215 ms on a busy machine, which is three election timeouts. Api nodes under G1 saved 0.04 cores each, and kept
  twice the memory after an import.
- **Every node inlines less.** Behind hubs, where nearly all time is Java's, the limits alone took C2 from 8.4 to 5.1 CPU-s, and the node thread went from 109 to 97 ms a second.
  Dropping loop passes and escape analysis gained nothing more. No deoptimization repeated more than twice.
- **No node uses the class archive,** except on a small machine. It fits only one object layout, and kept 50 MB resident.

Three alternating runs of 2,000,000 batteries behind hubs, with a site paused, compared the first version of these options with `24dd7aae` on an idle 32-core machine:

| | Before | After |
|---|---|---|
| Resident GB | 38.7, 39.7, 40.4 | 27.8, 29.4, 28.9 |
| Of that, gateways; settlers | 12.3 to 13.0; 8.6 to 11.8 | 8.7 to 8.9; 2.2 to 2.7 |
| C2, cores | 2.7, 2.2, 2.2 | 1.4, 1.6, 1.4 |
| Gateways' collectors, cores | 1.2, 0.9, 0.8 | **3.1, 3.0, 2.9** |
| Gateways' node threads, cores | 6.2, 5.8, 5.7 | 6.4, 6.2, 6.0 |

**Wrong guess:** that what wins with single batteries wins behind hubs. That version shrank the heap to just above the occupancy at which marking starts, so marking never ended.
With a fixed threshold above that occupancy, a smaller run had 2 cycles instead of 9 to 11. Two costs remain. Each reference that is stored in a session dirties a card,
which takes 3.5 µs to refine, and 90,000 batteries dirtied 14,000 a second. And young pauses take 15 to 20 ms at that size, and 50 to 100 ms while hubs attach.
Sessions whose changing fields are primitive would remove the first.

Dispatch replicas still hold 10 GB of that, because each [reserves 900 bytes a battery](leader-thread.md). Their live data was 220 to 370 bytes.

### The ahead-of-time cache

The best case was measured: a cache with method profiles, recorded by a real gateway in a 100 s run. Two runs each had two gateways with it and two without, with 4,500 connections each.

| | With the cache | Without |
|---|---|---|
| C2; C1, CPU-s in all | 7.9 to 9.1; 1.9 to 2.1 | 8.0 to 8.5; 2.9 to 3.0 |
| C2 from 10 to 24 s into the workload, ms a second | 5 to 11 | 27 to 48 |
| Handshake threads, CPU-s | 5.3 to 5.8 | 6.1 to 7.1 |
| Node thread from 0 to 10 s, ms a second | 115 to 131 | 115 to 125 |

**Not kept.** JDK 25 stores profiles and no code, so it moves compilation earlier without reducing it. A cache fits one JDK build, class path and collector family, so each host
would have to train its own under load. A JDK that caches compiled code would change this verdict. Several gateways in one process would compile once, but would share pauses and
failures, and were not built: with less inlining, a gateway compiles for about 8 CPU-s in its life.

### A returning site

In `evening` with 2,000,000 connections, the 112 warm gateways took 35 cores before and after a site's return. Its 56 new processes took the rest, each on its own otherwise idle core:

| Seconds after the start | Compilers | Handshakes | Node threads | Start-up | All |
|---|---|---|---|---|---|
| 0 to 10 | 27 | 11 | 15 | 8 | 64 |
| 10 to 20 | 13 | 10 | 11 | 0 | 34 |
| 40 to 50 | 2 | 9 | 10 | 0 | 23 |

Compiling is about 10 CPU-s for each process, once. A handshake takes 1.7 ms here against 0.7 in a storm, probably because each runs alone, on cold caches and before C2 has compiled it. Starting them in batches
might save a few cores, and was not tried.
