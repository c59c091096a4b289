# Start-up: 18 JVMs on two cores

## Problem

The demo has to run on two cores in under two minutes. Its first run, pinned to two cores of a busy machine, took
178 s. The servers needed 66 s to become ready, and all 200 instructions were refused.

One dispatch node loaded 4,986 classes and used 3.3 to 3.5 CPU-s in its first 4 s.

## Options

| Option | Result |
|---|---|
| Fewer processes: three dispatch replicas, one shard | Not tried. The demo should show the real shape. |
| The JDK's ahead-of-time cache | 8% less CPU (below). Not kept: in JDK 25 it depends on the collector, and nodes use three. |
| A dynamic class archive from one training run of all roles in one JVM | 3.3 and 3.5 CPU-s fell to 2.9 and 3.0, two runs each. That training had stopped before its workload. Kept. It needs uncompressed pointers in every JVM, because ZGC has no others. |
| An in-memory JKS key store in place of PKCS #12 | The class-load log showed gaps of 55 and 73 ms around PBKDF2. Kept; not timed alone. |
| One compiler thread and four times the compile thresholds, on machines under eight cores | The C1 compiler was 42% of a node's samples. The thresholds were a mistake (below). |
| C1 only and the serial collector for the demo's own JVM | Its compiler threads used 2.0 of the first 18 CPU-s, and 0.6 afterwards. Kept. |

On a real two-core virtual machine the demo took 88 s without the last change and 77 s with it, one run each; other
commits lay between the two.

## Compile thresholds

Four demos ran at the same time on a busy machine, each on its own two cores, once each.

| `CompileThresholdScaling` | CPU-s until ready | Until the fleet is connected | Acknowledgement p50 / p99, ms |
|---|---|---|---|
| 4 | 61 | 88 | 360 / 734 |
| 1 | 59 | 75 | 265 / 797 |
| 0.25, chosen | 58 | 70 | 201 / 423 |
| 1, with the ahead-of-time cache in place of the class archive | 53 | 69 | 229 / 1,158 |

The cores are still saturated under the demo's load: threads wait three to five times as long as they run. The largest
share, 0.4 cores, is the five dispatch replicas' event loops.

## Wrong guesses

- Higher compile thresholds were expected to save CPU because the compiler led the profile. The interpreter then used
  more than the compiler had.
- The class archive was expected to halve start-up and gave 13%. Compilation and the kernel cost more than parsing
  classes, which a profile taken first would have shown.
- Ports below 32768 were assumed to be safe from outgoing connections. On a machine that assigns them from 16384, two
  of three demos failed with "address already in use". Local clusters now stay below 16384.
